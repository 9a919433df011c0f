# Sourced by `hadoop-cluster up`: writes every setting of the peers into $DIR/conf.
# \${id} is a Java system property that names the daemon (nn1, dn3, nm2), so all can share the files.
LO=127.0.0.1

# xml FILE: turns KEY=VALUE lines into a Hadoop configuration file; --set values come last and win.
xml() {
  { echo '<configuration>'
    { cat; printf '%s\n' "${EXTRA[@]}"; } |
      sed -nE 's|^([^#=][^=]*)=(.*)|<property><name>\1</name><value>\2</value></property>|p'
    echo '</configuration>'; } >"$DIR/conf/$1"
}

cat >"$DIR/conf/zoo.cfg" <<END
tickTime=1000
dataDir=$DIR/data/zk
clientPort=$PORT
clientPortAddress=$LO
admin.enableServer=false
END

xml core-site.xml <<END
fs.defaultFS=hdfs://peers
hadoop.tmp.dir=$DIR/data/\${id}
id=client
ha.zookeeper.quorum=$LO:$PORT
io.file.buffer.size=131072
ipc.server.listen.queue.size=4096
ipc.server.read.threadpool.size=4
hadoop.security.group.mapping=org.apache.hadoop.security.NullGroupsMapping
$([ -z "$TIGHT" ] || cat <<TIGHT
ha.zookeeper.session-timeout.ms=3000
ha.health-monitor.rpc-timeout.ms=2000
ha.health-monitor.check-interval.ms=200
ha.health-monitor.sleep-after-disconnect.ms=200
ha.health-monitor.connect-retry-interval.ms=200
ha.failover-controller.graceful-fence.rpc-timeout.ms=500
ha.failover-controller.graceful-fence.connection.retries=0
ipc.client.rpc-timeout.ms=2000
ipc.ping.interval=1000
TIGHT
)
END

xml hdfs-site.xml <<END
dfs.nameservices=peers
dfs.ha.namenodes.peers=nn1,nn2
dfs.ha.namenode.id=\${id}
$(for i in 1 2; do
  echo "dfs.namenode.rpc-address.peers.nn$i=$LO:$((PORT + i))"
  echo "dfs.namenode.servicerpc-address.peers.nn$i=$LO:$((PORT + 30 + i))"
  echo "dfs.namenode.http-address.peers.nn$i=$LO:$((PORT + 35 + i))"
  echo "dfs.ha.zkfc.port.peers.nn$i=$((PORT + 40 + i))"
done)
dfs.namenode.name.dir=file://$DIR/data/\${id}
dfs.namenode.shared.edits.dir=qjournal://$LO:$((PORT + 11));$LO:$((PORT + 12));$LO:$((PORT + 13))/peers
dfs.client.failover.proxy.provider.peers=$HDFS.server.namenode.ha.ConfiguredFailoverProxyProvider
dfs.ha.automatic-failover.enabled=true
# The journal quorum already shuts out a deposed NameNode.
dfs.ha.fencing.methods=shell(true)
dfs.datanode.data.dir=file://$DIR/data/\${id}
dfs.datanode.hostname=localhost
dfs.datanode.address=$LO:0
dfs.datanode.ipc.address=$LO:0
dfs.datanode.http.address=$LO:0
dfs.blocksize=67108864
dfs.replication=3
dfs.datanode.synconclose=$SYNC

# Tuning.
dfs.namenode.handler.count=64
dfs.namenode.service.handler.count=32
ipc.server.handler.queue.size=256
dfs.namenode.fslock.fair=false
dfs.namenode.accesstime.precision=0
dfs.namenode.redundancy.considerLoad=false
dfs.namenode.safemode.extension=0
dfs.datanode.max.transfer.threads=16384
dfs.datanode.socket.reuse.keepalive=10000
dfs.client.socketcache.capacity=256
dfs.block.scanner.volume.bytes.per.second=0
# A deleted run leaves the disks at once, and not during the next run.
dfs.block.invalidate.limit=100000
dfs.namenode.invalidate.work.pct.per.iteration=1
dfs.namenode.redundancy.interval.seconds=1
dfs.heartbeat.interval=1
# A hot standby has little to replay when it takes over.
dfs.ha.tail-edits.in-progress=true
dfs.ha.tail-edits.period=100ms
dfs.journalnode.edit-cache-size.bytes=134217728
# close() returns on the pipeline's acknowledgment, without 400 ms sleeps waiting for block reports.
dfs.namenode.file.close.num-committed-allowed=1
dfs.client.block.write.locateFollowingBlock.initial.delay.ms=5
dfs.client.block.write.locateFollowingBlock.retries=15
$([ -z "$TIGHT" ] || cat <<TIGHT
# Otherwise the failover controller first spends 20 s asking the hung NameNode for a thread dump.
dfs.ha.zkfc.nn.http.timeout.ms=0
dfs.client.failover.sleep.base.millis=50
dfs.client.failover.sleep.max.millis=200
dfs.client.failover.max.attempts=300
TIGHT
)
END

# A task is booked at 1024 MB and an application master at a token 16 MB, so that exactly $SLOTS
# tasks run at once however many jobs (up to 60) are running.
xml yarn-site.xml <<END
yarn.resourcemanager.hostname=$LO
yarn.resourcemanager.address=$LO:$((PORT + 50))
yarn.resourcemanager.resource-tracker.address=$LO:$((PORT + 51))
yarn.resourcemanager.scheduler.address=$LO:$((PORT + 52))
yarn.resourcemanager.admin.address=$LO:$((PORT + 53))
yarn.resourcemanager.webapp.address=$LO:$((PORT + 54))
yarn.resourcemanager.nodemanagers.heartbeat-interval-ms=100
yarn.node-attribute.fs-store.root-dir=file://$DIR/data/node-attributes
yarn.scheduler.minimum-allocation-mb=16
yarn.nodemanager.hostname=localhost
yarn.nodemanager.address=localhost:0
yarn.nodemanager.localizer.address=$LO:0
yarn.nodemanager.webapp.address=$LO:0
yarn.nodemanager.log-dirs=$DIR/logs/\${id}
yarn.nodemanager.aux-services=mapreduce_shuffle
yarn.nodemanager.resource.memory-mb=$((SLOTS / WORKERS * 1024 + 1008))
yarn.nodemanager.resource.cpu-vcores=$((SLOTS / WORKERS + 63))
yarn.nodemanager.pmem-check-enabled=false
yarn.nodemanager.vmem-check-enabled=false
yarn.nodemanager.container-monitor.enabled=false
yarn.nodemanager.disk-health-checker.enable=false
yarn.nodemanager.log-container-debug-info.enabled=false
END

xml capacity-scheduler.xml <<END
yarn.scheduler.capacity.root.queues=default
yarn.scheduler.capacity.root.default.capacity=100
yarn.scheduler.capacity.maximum-am-resource-percent=1
yarn.scheduler.capacity.node-locality-delay=0
yarn.scheduler.capacity.per-node-heartbeat.maximum-offswitch-assignments=$SLOTS
END

# Short-lived JVMs: no optimising compiler, no GC threads.
SHORT_JVM="$FLAGS -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData -Xms256m -Xmx800m"
xml mapred-site.xml <<END
mapreduce.framework.name=yarn
mapreduce.application.classpath=${HADOOP_CP//:/,}
mapreduce.shuffle.port=\${shuffle.port}
shuffle.port=0
yarn.app.mapreduce.am.resource.mb=16
yarn.app.mapreduce.am.command-opts=$SHORT_JVM
yarn.app.mapreduce.am.scheduler.heartbeat.interval-ms=100
mapreduce.map.memory.mb=1024
mapreduce.reduce.memory.mb=1024
mapreduce.map.java.opts=$SHORT_JVM
mapreduce.reduce.java.opts=$SHORT_JVM
mapreduce.map.log.level=WARN
mapreduce.reduce.log.level=WARN
mapreduce.map.speculative=false
mapreduce.reduce.speculative=false
mapreduce.job.reduce.slowstart.completedmaps=1.0
mapreduce.client.submit.file.replication=3
mapreduce.client.completion.pollinterval=200
mapreduce.fileoutputcommitter.algorithm.version=2
END

# Spark counts in half slots, so that a job may also ask to run two tasks in each.
cat >"$DIR/conf/spark-defaults.conf" <<END
spark.master spark://$LO:$((PORT + 70))
spark.master.rest.enabled false
spark.driver.host $LO
spark.driver.bindAddress $LO
spark.ui.enabled false
spark.cores.max $((2 * SLOTS))
spark.task.cpus 2
spark.executor.cores $((2 * SLOTS / WORKERS))
spark.executor.memory $((SLOTS / WORKERS))g
spark.executor.extraJavaOptions -Djava.net.preferIPv4Stack=true -XX:+UseParallelGC -XX:ParallelGCThreads=$((SLOTS / WORKERS)) -Xmn$((SLOTS / WORKERS * 384))m
spark.executor.extraClassPath $DIR/conf
spark.scheduler.mode FAIR
spark.scheduler.minRegisteredResourcesRatio 1.0
spark.locality.wait 0
spark.serializer org.apache.spark.serializer.KryoSerializer
spark.shuffle.sort.bypassMergeThreshold 1
spark.shuffle.compress false
spark.shuffle.file.buffer 256k
spark.buffer.pageSize 2m
END

cat >"$DIR/conf/log4j.properties" <<END
log4j.rootLogger=WARN,err
log4j.logger.org.apache.hadoop.ha=INFO
log4j.logger.org.apache.hadoop.util.NativeCodeLoader=ERROR
log4j.appender.err=org.apache.log4j.ConsoleAppender
log4j.appender.err.target=System.err
log4j.appender.err.layout=org.apache.log4j.PatternLayout
log4j.appender.err.layout.ConversionPattern=%d %p %c{1}: %m%n
END
cat >"$DIR/conf/log4j2.properties" <<END
rootLogger.level=error
rootLogger.appenderRef.err.ref=err
appender.err.type=Console
appender.err.name=err
appender.err.target=SYSTEM_ERR
END

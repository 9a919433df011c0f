package peers;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.apache.commons.lang3.SerializationUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.LazyOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;

/** MrJobs: takes the requests of {@link Night}, and runs {@link Tasks} on MapReduce. */
public final class MrJobs {
  private static final String TMP = System.getProperty("java.io.tmpdir");
  /** The class path is CONF:JARS; a class archive can only cover jars, and they must come first. */
  private static final String[] CONF_AND_JARS = System.getProperty("java.class.path").split(":", 2);
  private static final String TASKS_KEY = "peers.tasks";
  private static final List<String> STAGES = List.of("map", "reduce");

  public static void main(String[] args) throws Exception {
    FileSystem fs = FileSystem.get(new Configuration());
    archiveClasses(fs);
    Configuration conf = new JobConf();
    for (String stage : STAGES) {
      String key = "mapreduce." + stage + ".java.opts";
      conf.set(key, conf.get(key) + " -XX:SharedArchiveFile=" + TMP + "/tasks.jsa"
          + " -cp " + CONF_AND_JARS[1] + ":" + CONF_AND_JARS[0]);
    }
    Bench.serve(new Night(fs, (way, tasks, splits) -> run(fs, conf, tasks))::answer);
  }

  /** Every task starts a JVM. Records which classes a small job loads, and archives them for all. */
  private static void archiveClasses(FileSystem fs) throws Exception {
    Job job = new Job("archive", Job.Kind.WORDS, 1 << 20, 1, 1);
    Bench.write(fs, new Path(job.input(), "in"), "a b a\n".getBytes());
    Configuration conf = new Configuration();
    for (String stage : STAGES) {
      conf.set("mapreduce." + stage + ".java.opts", "-XX:DumpLoadedClassList=" + TMP + "/" + stage + ".list");
    }
    run(fs, conf, Tasks.plan(fs, job, job.splits(fs), Bench.fresh("archive")));
    Process dump = new ProcessBuilder("sh", "-c",
        "grep -hv '^[@#]' map.list reduce.list | cut -d' ' -f1 | sort -u >tasks.list && rm -f tasks.jsa &&"
            + " \"$0\" -Xshare:dump -XX:SharedClassListFile=tasks.list -XX:SharedArchiveFile=tasks.jsa -cp \"$1\" >dump.log 2>&1",
        System.getProperty("java.home") + "/bin/java", CONF_AND_JARS[1]).directory(new File(TMP)).start();
    Bench.check(dump.waitFor() == 0, "the class archive is built");
  }

  private static void run(FileSystem fs, Configuration conf, Tasks tasks) throws Exception {
    var job = org.apache.hadoop.mapreduce.Job.getInstance(conf);
    job.getConfiguration().set(TASKS_KEY, Base64.getEncoder().encodeToString(SerializationUtils.serialize(tasks)));
    // Room for one map's whole output, so that it spills once.
    job.getConfiguration().setInt("mapreduce.task.io.sort.mb", 2 * (tasks.job().splitBytes() >> 20) + 2);
    FileInputFormat.addInputPath(job, tasks.job().input());
    FileInputFormat.setMinInputSplitSize(job, tasks.job().splitBytes());
    FileInputFormat.setMaxInputSplitSize(job, tasks.job().splitBytes());
    job.setMapperClass(Map.class);
    job.setReducerClass(Reduce.class);
    job.setNumReduceTasks(tasks.job().reduces());
    job.setOutputKeyClass(IntWritable.class);
    job.setOutputValueClass(BytesWritable.class);
    LazyOutputFormat.setOutputFormatClass(job, TextOutputFormat.class);
    FileOutputFormat.setOutputPath(job, new Path(tasks.output()));
    job.submit();
    // The marker appears at commit, earlier than the job reports completion.
    Path marker = new Path(tasks.output(), "_SUCCESS");
    for (int i = 1; !fs.exists(marker); i++) {
      Bench.check(i < 36_000 && (i % 100 != 0 || !job.isComplete() || fs.exists(marker)), "the job commits");
      Thread.sleep(100);
    }
  }

  private static Tasks tasksOf(Configuration conf) {
    return SerializationUtils.deserialize(Base64.getDecoder().decode(conf.get(TASKS_KEY)));
  }

  public static final class Map extends Mapper<Object, Object, IntWritable, BytesWritable> {
    @Override
    public void run(Context context) throws IOException, InterruptedException {
      Tasks tasks = tasksOf(context.getConfiguration());
      FileSystem fs = FileSystem.get(context.getConfiguration());
      FileSplit split = (FileSplit) context.getInputSplit();
      byte[] text = tasks.job().read(fs, split.getStart() + " " + split.getPath(), (int) split.getLength());
      byte[][] hands = tasks.deal(tasks.map(text));
      if (tasks.job().kind() == Job.Kind.SCATTER) {
        tasks.writeLanes(fs, context.getTaskAttemptID().getTaskID().getId(), hands);
        return;
      }
      for (int reduce = 0; reduce < hands.length; reduce++) {
        context.write(new IntWritable(reduce), new BytesWritable(hands[reduce]));
      }
    }
  }

  public static final class Reduce extends Reducer<IntWritable, BytesWritable, Object, Object> {
    @Override
    protected void reduce(IntWritable reduce, Iterable<BytesWritable> hands, Context context) throws IOException {
      Tasks tasks = tasksOf(context.getConfiguration());
      List<byte[]> pieces = new ArrayList<>();
      hands.forEach(hand -> pieces.add(hand.copyBytes()));
      tasks.writePart(FileSystem.get(context.getConfiguration()), reduce.get(), tasks.reduce(Lines.join(pieces)));
    }
  }
}

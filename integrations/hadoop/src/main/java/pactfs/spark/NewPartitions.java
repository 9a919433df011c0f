package pactfs.spark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.command.AlterTableAddPartitionCommand;
import org.apache.spark.sql.execution.datasources.PartitioningUtils;
import scala.Option;
import scala.Tuple2;
import scala.collection.immutable.Map;
import scala.jdk.javaapi.CollectionConverters;

/**
 * An intent record, which joins a commit to the catalog's update that follows it.
 *
 * <p>A commit that makes partitions also leaves a notice in its table's folder, and the driver removes that once the
 * catalog has them. A reader waits while there is one, since it would get only the rest of that commit.
 */
record NewPartitions(SparkSession session, CatalogTable table) {
  static final String NOTICE_PREFIX = "_ADDING_PARTITIONS-";
  private static final Duration WAIT_MAX = Duration.ofMinutes(1);
  private static final Duration LOOK_GAP = Duration.ofMillis(100);

  /** Empty unless this thread is writing to a table whose partitions a catalog keeps. */
  static Optional<NewPartitions> ofRunningCommand() {
    return StaticPartition.runningInsert()
        .filter(insert -> insert.catalogTable().exists(CatalogTable::tracksPartitionsInCatalog))
        .filter(insert -> insert.partitionColumns().nonEmpty())
        .map(insert -> new NewPartitions(SparkSession.active(), insert.catalogTable().get()))
        .filter(it -> it.session.sessionState().conf().manageFilesourcePartitions());
  }

  /** Those of these folders, such as {@code day=2}, that the catalog lacks. */
  List<Map<String, String>> missingOf(List<String> folders) {
    Set<Map<String, String>> known = new HashSet<>();
    session.sessionState().catalog().listPartitionNames(table.identifier(), Option.empty())
        .foreach(name -> known.add(PartitioningUtils.parsePathFragment(name)));
    return folders.stream().map(PartitioningUtils::parsePathFragment).filter(it -> !known.contains(it)).toList();
  }

  void add(List<String> folders) {
    try {
      addMissing(folders);
    } catch (Exception beaten) {
      // A metastore may refuse to add one partition twice at once.
      addMissing(folders);
    }
  }

  private void addMissing(List<String> folders) {
    var missing = missingOf(folders).stream().map(it -> Tuple2.apply(it, Option.<String>empty())).toList();
    new AlterTableAddPartitionCommand(table.identifier(), CollectionConverters.asScala(missing).toSeq(), true).run(session);
  }

  /** Returns once the catalog has the partitions of all that has committed to the table so far. */
  static void await(MountedPath table) {
    long began = System.nanoTime();
    for (String notice : noticesIn(table.local())) {
      while (isStillThere(table.resolve(notice))) {
        if (System.nanoTime() - began > WAIT_MAX.toNanos()) {
          throw new IllegalStateException("the catalog may lack partitions that a job has committed. If its driver has"
              + " ended, run REPAIR TABLE, and then remove " + table.resolve(notice).local());
        }
        LockSupport.parkNanos(LOOK_GAP.toNanos());
      }
    }
  }

  /** A mount with {@code --max-age} may answer a stat from memory, but asks the cluster at every open. */
  private static boolean isStillThere(MountedPath notice) {
    try {
      Files.newByteChannel(notice.local()).close();
      return true;
    } catch (NoSuchFileException gone) {
      return false;
    } catch (IOException unreadable) {
      return notice.exists();
    }
  }

  private static List<String> noticesIn(Path folder) {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).filter(name -> name.startsWith(NOTICE_PREFIX)).toList();
    } catch (NoSuchFileException missing) {
      return List.of();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}

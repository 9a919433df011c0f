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
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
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

  /** Set while this thread writes a table that is to take another's place in the catalog. */
  private static final ThreadLocal<String> HELD_NOTICE = new ThreadLocal<>();
  /** Set while this thread tells the catalog of its own commit's partitions. */
  private static final ThreadLocal<String> ADDING_NOTICE = new ThreadLocal<>();

  /** Has the commit within {@code replacing} leave a notice in {@code table}, and removes that if all of it succeeds. */
  static void holdNoticeDuring(MountedPath table, Configuration settings, Runnable replacing) {
    String notice = NOTICE_PREFIX + UUID.randomUUID();
    HELD_NOTICE.set(notice);
    try {
      replacing.run();
    } catch (Exception error) {
      if (isStillThere(table.resolve(notice))) {
        throw new IllegalStateException("the job has committed its files in place of the old ones, but the catalog may not"
            + " describe them. Write the table again, or mend its entry and remove " + table.resolve(notice).local(), error);
      }
      throw error;
    } finally {
      HELD_NOTICE.remove();
    }
    try {
      removeNotice(table.resolve(notice), settings);
    } catch (Exception error) {
      throw new IllegalStateException("the table has been replaced; remove " + table.resolve(notice).inPactfs(), error);
    }
  }

  static Optional<String> heldNotice() {
    return Optional.ofNullable(HELD_NOTICE.get());
  }

  /** Through the mount if it can be, since one with {@code --max-age} would go on showing it. */
  static void removeNotice(MountedPath notice, Configuration settings) {
    if (!notice.local().toFile().delete()) {
      try (Batch batch = new Batch(settings)) {
        batch.transact(List.of(Batch.Request.removeIfPresent(notice.inPactfs())));
      }
    }
  }

  /** Empty unless this thread is writing to a table whose partitions a catalog keeps. */
  static Optional<NewPartitions> ofRunningCommand(String output) {
    var inserts = StaticPartition.runningInserts(output);
    return inserts.stream().findFirst()
        // Two tables may share a folder.
        .filter(insert -> inserts.stream().map(it -> it.catalogTable().map(CatalogTable::identifier)).distinct().count() == 1)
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

  void add(List<String> folders, String notice) {
    ADDING_NOTICE.set(notice);
    try {
      addMissing(folders);
    } catch (Exception beaten) {
      // A metastore may refuse to add one partition twice at once.
      addMissing(folders);
    } finally {
      ADDING_NOTICE.remove();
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
      // Spark plans cached queries anew after a write, on the writer's thread.
      boolean isOwn = notice.equals(HELD_NOTICE.get()) || notice.equals(ADDING_NOTICE.get());
      while (!isOwn && isStillThere(table.resolve(notice))) {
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

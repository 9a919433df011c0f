package pactfs.spark;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.collections4.map.AbstractReferenceMap.ReferenceStrength;
import org.apache.commons.collections4.map.ReferenceIdentityMap;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.FileTable;
import scala.collection.mutable.LinkedHashMap;
import scala.jdk.javaapi.CollectionConverters;

/**
 * A double collect, which gives a reader the files that its table had at one moment.
 *
 * <p>Spark lists each folder at a moment of its own, perhaps on an executor, so a commit can fall between two. If two
 * listings in a row find the same files, the table had just those at the moment between them.
 */
final class Listings {
  static final int TRIES_MAX = 10;
  /** An index makes a new map of its files whenever it lists them. These have been confirmed if true, or are not in pactfs. */
  private static final Map<Object, Boolean> SETTLED =
      Collections.synchronizedMap(new ReferenceIdentityMap<>(ReferenceStrength.WEAK, ReferenceStrength.HARD));

  private Listings() {}

  static void settle(LogicalPlan plan) {
    for (LogicalPlan leaf : CollectionConverters.asJava(plan.collectLeaves())) {
      if (indexOf(leaf) instanceof InMemoryFileIndex index) {
        settle(index);
      }
    }
  }

  /** Returns the files, since an insert on another thread may refresh the index at any time. */
  static LinkedHashMap<Path, FileStatus> settle(InMemoryFileIndex index) {
    synchronized (index) {
      LinkedHashMap<Path, FileStatus> files = index.leafFiles();
      if (!SETTLED.containsKey(files)) {
        boolean isMounted = isMounted(index);
        if (isMounted) {
          files = listUntilSteady(index);
          MountFileSystem.checkPatternsStillMatch(CollectionConverters.asJava(index.rootPaths()));
        }
        SETTLED.put(files, isMounted);
      }
      return files;
    }
  }

  /** As {@link #isMounted}, but it does not look at the paths of a settled index again. */
  static boolean isOfPactfs(InMemoryFileIndex index) {
    Boolean known = SETTLED.get(index.leafFiles());
    return known == null ? isMounted(index) : known;
  }

  private static LinkedHashMap<Path, FileStatus> listUntilSteady(InMemoryFileIndex index) {
    Path table = index.rootPaths().head();
    MountFileSystem.require(index.hadoopConf());
    Object partitioning = index.partitionSchema();
    Set<String> before = new HashSet<>(List.of(index.inputFiles()));
    for (int tries = 0; tries < TRIES_MAX; tries++) {
      index.refresh();
      LinkedHashMap<Path, FileStatus> files = index.leafFiles();
      Set<String> after = new HashSet<>(List.of(index.inputFiles()));
      if (after.equals(before) && EmptyRoots.areEmpty(index) && index.leafFiles() == files) {
        return files;
      }
      // The reader's schema may have come from the first listing.
      if (!after.containsAll(before) || !index.partitionSchema().equals(partitioning)) {
        throw new IllegalStateException(table + " was overwritten while it was being listed; read it again");
      }
      before = after;
    }
    throw new IllegalStateException(table + " changed during each of " + TRIES_MAX + " listings, or an executor has no mount; read it again");
  }

  private static FileIndex indexOf(LogicalPlan leaf) {
    if (leaf instanceof LogicalRelation table && table.relation() instanceof HadoopFsRelation files) {
      return files.location();
    }
    return leaf instanceof DataSourceV2Relation table && table.table() instanceof FileTable files ? files.fileIndex() : null;
  }

  static boolean isMounted(FileIndex index) {
    List<MountedPath> mounts = MountedPath.mounts();
    return MountedPath.hasSeenMounts()
        && CollectionConverters.asJava(index.rootPaths()).stream().anyMatch(root -> MountedPath.of(root, mounts).isPresent());
  }
}

package pactfs.spark;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.commons.collections4.map.AbstractReferenceMap.ReferenceStrength;
import org.apache.commons.collections4.map.ReferenceIdentityMap;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.mapred.FileInputFormat;
import org.apache.hadoop.mapred.JobConf;
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex;
import org.apache.spark.util.HadoopFSUtils;
import scala.jdk.javaapi.CollectionConverters;

/**
 * A second look, by the driver, at each path of a reader's in which Spark has found no file.
 *
 * <p>Spark takes such a path for empty if it is missing. But it may be a pattern's match that an overwrite has removed,
 * or have been listed by an executor that has no mount. Two listings in a row agree on either.
 */
final class EmptyRoots {
  /** The files that patterns have matched. Spark passes the very objects on. */
  private static final Set<Path> MATCHED = Collections.synchronizedSet(
      Collections.newSetFromMap(new ReferenceIdentityMap<>(ReferenceStrength.WEAK, ReferenceStrength.HARD)));

  private EmptyRoots() {}

  static void noteMatches(FileStatus[] matches) {
    for (FileStatus match : matches) {
      if (!match.isDirectory()) {
        MATCHED.add(match.getPath());
      }
    }
  }

  /** False if one of them has a file, which may have been committed since. */
  static boolean areEmpty(InMemoryFileIndex index) {
    Set<Path> filled = new HashSet<>();
    for (Path file : CollectionConverters.asJava(index.leafFiles().keys())) {
      Path path = file;
      while (path != null && filled.add(path)) {
        path = path.getParent();
      }
    }
    List<MountedPath> mounts = MountedPath.mounts();
    PathFilter filter = FileInputFormat.getInputPathFilter(new JobConf(index.hadoopConf()));
    Predicate<String> isHidden = hiddenNames(index);
    try {
      for (Path root : CollectionConverters.asJava(index.rootPaths())) {
        FileSystem files = root.getFileSystem(index.hadoopConf());
        if (!filled.contains(files.makeQualified(root)) && MountedPath.of(root, mounts).isPresent()
            && hasFile(files, root, isHidden, filter)) {
          return false;
        }
      }
      return true;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** One that Spark's own listing would take. */
  private static boolean hasFile(FileSystem files, Path path, Predicate<String> isHidden, PathFilter filter) throws IOException {
    FileStatus[] listed;
    try {
      listed = files.listStatus(path);
    } catch (FileNotFoundException missing) {
      if (MATCHED.contains(path) && !isHidden.test(path.getName())) {
        throw new IllegalStateException(path + " was removed while it was being listed; read it again", missing);
      }
      return false;
    }
    for (FileStatus each : listed) {
      Path name = each.getPath();
      if (!isHidden.test(name.getName())
          && (each.isDirectory() ? hasFile(files, name, isHidden, filter) : filter == null || filter.accept(name))) {
        return true;
      }
    }
    return false;
  }

  private static Predicate<String> hiddenNames(InMemoryFileIndex index) {
    try {
      Pattern ignored = Pattern.compile(index.ignoredPathSegmentRegex());
      return name -> HadoopFSUtils.shouldFilterOutPathName(name, ignored);
    } catch (NoSuchMethodError olderSpark) {
      return Pattern.compile("\\..*|_[^=]*|.*\\._COPYING_").asMatchPredicate();
    }
  }
}

package pactfs.spark;

import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.collections4.map.AbstractReferenceMap.ReferenceStrength;
import org.apache.commons.collections4.map.ReferenceIdentityMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;

/**
 * Hadoop's {@code file:} scheme, with fewer system calls for reading below a pactfs mount. It is the class to name in
 * {@code fs.file.impl}, and treats all other paths as Hadoop does.
 *
 * <p>The mount caches no names, so each {@code stat} is a request for each part of its path. Hadoop makes five to
 * describe one file, describes a folder's files one after another, and looks for a checksum file at every open.
 */
public final class MountFileSystem extends LocalFileSystem {
  private record Expansion(MountFileSystem files, Path pattern, Set<String> matches) {}

  /** For each folder that a pattern has matched, until a reader has listed it. Spark passes the very object on. */
  private static final Map<Path, Expansion> EXPANSIONS =
      Collections.synchronizedMap(new ReferenceIdentityMap<>(ReferenceStrength.WEAK, ReferenceStrength.HARD));

  public MountFileSystem() {
    super(new Raw());
  }

  /** pactfs has checked the bytes already. */
  @Override
  public FSDataInputStream open(Path path, int bufferBytes) throws IOException {
    Raw raw = (Raw) getRaw();
    return raw.isMounted(path) ? raw.open(path, bufferBytes) : super.open(path, bufferBytes);
  }

  /** A double collect, as in {@link Listings}. */
  @Override
  public FileStatus[] globStatus(Path pattern) throws IOException {
    FileStatus[] before = super.globStatus(pattern);
    if (before == null || before.length == 0 || !((Raw) getRaw()).isMounted(before[0].getPath())) {
      return before;
    }
    for (int tries = 0; tries < Listings.TRIES_MAX; tries++) {
      FileStatus[] after = super.globStatus(pattern);
      if (Arrays.equals(before, after)) {
        Expansion expansion = new Expansion(this, pattern, namesOf(after));
        Stream.of(after).filter(FileStatus::isDirectory).forEach(folder -> EXPANSIONS.put(folder.getPath(), expansion));
        EmptyRoots.noteMatches(after);
        return after;
      }
      before = after;
    }
    throw new IOException("what matches " + pattern + " changed during each of " + Listings.TRIES_MAX + " listings");
  }

  /** A commit between a pattern's expansion and the listing of its folders may have added another. */
  static void checkPatternsStillMatch(List<Path> listed) {
    Set<Expansion> expansions = Collections.newSetFromMap(new IdentityHashMap<>());
    listed.stream().map(EXPANSIONS::remove).filter(Objects::nonNull).forEach(expansions::add);
    for (Expansion expansion : expansions) {
      try {
        if (!namesOf(expansion.files.globStatus(expansion.pattern)).equals(expansion.matches)) {
          throw new IllegalStateException("what matches " + expansion.pattern + " changed while it was being listed; read it again");
        }
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }

  /** Spark's readers skip hidden names, such as those of staging folders. */
  private static Set<String> namesOf(FileStatus[] matches) {
    return Stream.ofNullable(matches).flatMap(Stream::of).map(FileStatus::getPath)
        .filter(path -> !path.getName().matches("\\..*|_[^=]*")).map(Path::toString).collect(Collectors.toSet());
  }

  /** Hadoop's own class takes a folder that it cannot list for empty. */
  static void require(Configuration settings) {
    try {
      if (!(FileSystem.get(URI.create("file:///"), settings) instanceof MountFileSystem)) {
        throw new IllegalStateException("to read from pactfs, set spark.hadoop.fs.file.impl=" + MountFileSystem.class.getName());
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static final class Raw extends RawLocalFileSystem {
    private static final String ATTRIBUTES = "unix:size,isDirectory,lastModifiedTime,mode,owner,group";
    private static final int LISTINGS_MAX = 5;

    private final List<MountedPath> mounts = MountedPath.mounts();

    /** Most paths show it by their names, which spares the mount a request for each of their parts. */
    boolean isMounted(Path path) {
      return mounts.stream().map(MountedPath::mount).anyMatch(pathToFile(path).toPath()::startsWith)
          || MountedPath.of(makeQualified(path)).isPresent();
    }

    /** Hadoop's removes a tree file by file, as for {@code DROP TABLE}. So it is hidden first, and nobody reads a part of it. */
    @Override
    public boolean delete(Path path, boolean recursive) throws IOException {
      if (!isMounted(path)) {
        return super.delete(path, recursive);
      }
      Releases.checkMayChange();
      File tree = pathToFile(path);
      File hidden = new File(tree.getParentFile(), ".spark-staging-" + UUID.randomUUID());
      // Renaming takes a right only to the parent, so it would also hide another's table, of which we may remove nothing.
      boolean mayEmpty = Files.isDirectory(tree.toPath(), LinkOption.NOFOLLOW_LINKS) && tree.canWrite();
      if (!recursive || !mayEmpty || !tree.renameTo(hidden)) {
        return super.delete(path, recursive);
      }
      if (!FileUtil.fullyDelete(hidden)) {
        throw new IOException("not all of " + path + " could be removed; the rest is in " + hidden);
      }
      return true;
    }

    /** Hadoop's takes an outage for an answer. */
    @Override
    public boolean exists(Path path) throws IOException {
      try {
        return isMounted(path) ? getFileStatus(path) != null : super.exists(path);
      } catch (FileNotFoundException missing) {
        return false;
      }
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
      if (!isMounted(path)) {
        return super.getFileStatus(path);
      }
      Map<String, Object> file;
      try {
        file = Files.readAttributes(pathToFile(path).toPath(), ATTRIBUTES);
      } catch (NoSuchFileException missing) {
        throw new FileNotFoundException("File " + path + " does not exist");
      }
      long modifiedMs = ((FileTime) file.get("lastModifiedTime")).toMillis();
      FsPermission mode = new FsPermission((short) ((int) file.get("mode") & 01777));
      return new FileStatus((long) file.get("size"), (boolean) file.get("isDirectory"), 1, getDefaultBlockSize(path),
          modifiedMs, modifiedMs, mode, file.get("owner").toString(), file.get("group").toString(), makeQualified(path));
    }

    /** Hadoop's passes over a name that has gone before its {@code stat}, and so can return part of a partition. */
    @Override
    public FileStatus[] listStatus(Path folder) throws IOException {
      if (!isMounted(folder)) {
        return super.listStatus(folder);
      }
      for (int tries = 0; tries < LISTINGS_MAX; tries++) {
        List<Path> paths;
        try {
          paths = pathsIn(folder);
        } catch (NotDirectoryException isFile) {
          return new FileStatus[] {getFileStatus(folder)};
        }
        try {
          return paths.parallelStream().flatMap(this::statusOfListed).toArray(FileStatus[]::new);
        } catch (UncheckedIOException error) {
          if (!(error.getCause() instanceof FileNotFoundException)) {
            throw error.getCause();
          }
        }
      }
      // Not a FileNotFoundException, on which Spark may take the folder for empty.
      throw new IOException("names went from " + folder + " during each of " + LISTINGS_MAX + " listings");
    }

    /** Not {@code File.list}, which takes a failure to read an open folder for its end. */
    private List<Path> pathsIn(Path folder) throws IOException {
      try (Stream<java.nio.file.Path> files = Files.list(pathToFile(folder).toPath())) {
        return files.map(file -> new Path(folder, new Path(null, null, file.getFileName().toString()))).toList();
      } catch (NoSuchFileException missing) {
        throw new FileNotFoundException("File " + folder + " does not exist");
      } catch (UncheckedIOException error) {
        throw error.getCause();
      }
    }

    /** Empty for a link to nothing, which Hadoop passes over too. */
    private Stream<FileStatus> statusOfListed(Path path) {
      try {
        return Stream.of(getFileStatus(path));
      } catch (IOException error) {
        if (error instanceof FileNotFoundException && Files.isSymbolicLink(pathToFile(path).toPath())) {
          return Stream.empty();
        }
        throw new UncheckedIOException(error);
      }
    }
  }
}

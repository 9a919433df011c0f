package pactfs.spark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Optional;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.mapreduce.JobContext;

/** Hadoop's {@code fs.permissions.umask-mode}, by which a job keeps its output from others on any filesystem. */
record Umask(int bits) {
  private static final String MODE = "unix:mode";

  /** Empty unless it withholds more than Hadoop's default does. Applying it takes a commit for each file. */
  static Optional<Umask> of(JobContext job) {
    return Optional.of(new Umask(FsPermission.getUMask(job.getConfiguration()).toShort())).filter(it -> (it.bits & ~FsPermission.DEFAULT_UMASK) != 0);
  }

  void applyTo(MountedPath path) {
    try {
      Files.setAttribute(path.local(), MODE, (int) Files.getAttribute(path.local(), MODE) & 07777 & ~bits);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Returns its path in pactfs. */
  String makeFolder(MountedPath path) {
    try {
      Files.createDirectory(path.local());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    applyTo(path);
    return path.inPactfs();
  }
}

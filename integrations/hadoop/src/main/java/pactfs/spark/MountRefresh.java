package pactfs.spark;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import org.slf4j.LoggerFactory;

/**
 * Cache invalidation around a commit, which goes past the mount. One of 0.7 with {@code --max-age} forgets its listings when
 * any file is locked, so closing this takes a lock. The file is made beforehand, while a failure still changes nothing.
 */
final class MountRefresh implements AutoCloseable {
  private final FileChannel file;

  MountRefresh(MountedPath folder) {
    try {
      file = FileChannel.open(folder.resolve("refresh").local(), CREATE, WRITE, DELETE_ON_CLOSE);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public void close() {
    try (file) {
      file.lock();
    } catch (IOException error) {
      // Throwing would fail a job that has committed.
      LoggerFactory.getLogger(MountRefresh.class).warn("a mount with --max-age may not show the commit at once", error);
    }
  }
}

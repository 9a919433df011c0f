package pactfs.spark;

import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;

/**
 * Local files under a scheme of their own, through which attempts write with one open, large writes and one close.
 *
 * <p>Under {@code file:} Hadoop writes a checksum file beside each one, and starts a {@code chmod} process for both.
 * On the mount each of those is a commit, and pactfs has checksums of its own.
 */
public final class StagedFileSystem extends RawLocalFileSystem {
  private static final String SCHEME = "pactfs-staged";
  private static final int WRITE_BYTES = 256 << 10;

  static void register(Configuration settings) {
    settings.setClass("fs." + SCHEME + ".impl", StagedFileSystem.class, FileSystem.class);
    try {
      // Hive's writers look for it with settings of their own, and so find it only in Hadoop's cache.
      FileSystem.get(URI.create(SCHEME + ":///"), settings);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  static String pathOf(MountedPath file) {
    return SCHEME + ":" + file.local();
  }

  @Override
  public String getScheme() {
    return SCHEME;
  }

  @Override
  public URI getUri() {
    return URI.create(SCHEME + ":///");
  }

  @Override
  public FSDataOutputStream create(
      Path path, boolean overwrite, int bufferBytes, short copies, long blockBytes, Progressable progress)
      throws IOException {
    return new FSDataOutputStream(
        new BufferedOutputStream(new FileOutputStream(pathToFile(path)), WRITE_BYTES), statistics);
  }

  @Override
  public FSDataOutputStream create(
      Path path, FsPermission mode, boolean overwrite, int bufferBytes, short copies, long blockBytes,
      Progressable progress) throws IOException {
    return create(path, overwrite, bufferBytes, copies, blockBytes, progress);
  }
}

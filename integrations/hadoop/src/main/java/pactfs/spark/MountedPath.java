package pactfs.spark;

import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A path in pactfs, with the folder on which the driver and every executor have pactfs mounted. */
record MountedPath(String mount, String inPactfs) implements Serializable {
  private static final Path MOUNTS = Path.of("/proc/self/mountinfo");
  /** A line of that table: which folder of the filesystem is mounted, where, and from what source. */
  private static final Pattern MOUNT = Pattern.compile("\\S+ \\S+ \\S+ (\\S+) (\\S+) .* - \\S+ (\\S+) .*");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  /** Empty unless the path is below a mount. It need not exist. */
  static Optional<MountedPath> of(org.apache.hadoop.fs.Path path) {
    if (!"file".equals(path.toUri().getScheme())) {
      return Optional.empty();
    }
    try {
      Path real = withoutLinks(Path.of(path.toUri().getPath()));
      return mountPoints().stream()
          .filter(real::startsWith)
          .max(Comparator.comparingInt(Path::getNameCount))
          .map(point -> new MountedPath(point.toString(), "/" + point.relativize(real)));
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** The folders on which this machine has the whole of a pactfs mounted. */
  static List<Path> mountPoints() {
    try {
      return (Files.exists(MOUNTS) ? Files.readAllLines(MOUNTS) : List.<String>of()).stream()
          .map(MOUNT::matcher)
          .filter(mount -> mount.matches() && mount.group(1).equals("/") && mount.group(3).equals("pactfs"))
          .map(mount -> Path.of(unescape(mount.group(2))))
          .toList();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static Path withoutLinks(Path path) throws IOException {
    return Files.exists(path) ? path.toRealPath() : withoutLinks(path.getParent()).resolve(path.getFileName());
  }

  private static String unescape(String field) {
    return OCTAL_ESCAPE.matcher(field)
        .replaceAll(escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }

  MountedPath onSameMount(org.apache.hadoop.fs.Path other) {
    return of(other).filter(found -> found.mount.equals(mount)).orElseThrow(
        () -> new IllegalArgumentException(other + " is not below " + mount + ", so it cannot join the commit"));
  }

  MountedPath resolve(String below) {
    return new MountedPath(mount, Path.of(inPactfs, below).toString());
  }

  MountedPath parent() {
    Path parent = Path.of(inPactfs).getParent();
    if (parent == null) {
      throw new IllegalArgumentException(mount + " is the top of pactfs; write to a folder below it");
    }
    return new MountedPath(mount, parent.toString());
  }

  Path local() {
    return Path.of(mount, inPactfs);
  }
}

package pactfs.spark;

import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A path in pactfs, with the folder on which the driver and every executor have pactfs mounted. {@code top} is the
 * folder of pactfs that shows there, which is the root except in a bind mount.
 */
record MountedPath(String mount, String top, String inPactfs) implements Serializable {
  private static final int LINKS_MAX = 40;
  private static final Path MOUNTS = Path.of("/proc/self/mountinfo");
  /** A line of that table: which folder of the filesystem is mounted, where, and from what source. */
  private static final Pattern MOUNT = Pattern.compile("\\S+ \\S+ \\S+ (\\S+) (\\S+) .* - \\S+ (\\S+) .*");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  /** Each folder on which this process has seen pactfs mounted. */
  private static final Set<String> SEEN = ConcurrentHashMap.newKeySet();

  /** Empty unless the path is below a mount. It need not exist. It fails if a mount that held it has gone. */
  static Optional<MountedPath> of(org.apache.hadoop.fs.Path path) {
    return of(path, mounts());
  }

  static Optional<MountedPath> of(org.apache.hadoop.fs.Path path, List<MountedPath> mounts) {
    if (!"file".equals(path.toUri().getScheme())) {
      return Optional.empty();
    }
    Path real = withoutLinks(Path.of(path.toUri().getPath()), LINKS_MAX);
    Optional<MountedPath> found = mounts.stream()
        .filter(top -> real.startsWith(top.mount))
        .max(Comparator.comparingInt(top -> top.mount.length()))
        .map(top -> top.resolve(Path.of(top.mount).relativize(real).toString()));
    if (found.isEmpty() && SEEN.stream().anyMatch(real::startsWith)) {
      throw new IllegalStateException(path + " was in pactfs, which is no longer mounted there; mount it again");
    }
    return found;
  }

  static boolean hasSeenMounts() {
    return !SEEN.isEmpty();
  }

  /** The top of each mount of pactfs on this machine. */
  static List<MountedPath> mounts() {
    try {
      List<MountedPath> mounts = (Files.exists(MOUNTS) ? Files.readAllLines(MOUNTS) : List.<String>of()).stream()
          .map(MOUNT::matcher)
          .filter(mount -> mount.matches() && mount.group(3).equals("pactfs"))
          .map(mount -> new MountedPath(unescape(mount.group(2)), unescape(mount.group(1)), unescape(mount.group(1))))
          .toList();
      mounts.forEach(top -> SEEN.add(top.mount));
      return mounts;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** It follows links as far as it can, so a path leads into a mount even while that does not answer. */
  private static Path withoutLinks(Path path, int linksLeft) {
    try {
      return path.toRealPath();
    } catch (IOException unreachable) {
      Path name = withoutLinks(path.getParent(), linksLeft).resolve(path.getFileName()).normalize();
      try {
        return linksLeft == 0 ? name : withoutLinks(name.resolveSibling(Files.readSymbolicLink(name)), linksLeft - 1);
      } catch (IOException noLink) {
        return name;
      }
    }
  }

  private static String unescape(String field) {
    return OCTAL_ESCAPE.matcher(field)
        .replaceAll(escape -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }

  MountedPath onSameMount(org.apache.hadoop.fs.Path other) {
    return of(other).filter(found -> found.mount.equals(mount)).orElseThrow(
        () -> new IllegalArgumentException(other + " is not below " + mount + ", so it cannot join the commit"));
  }

  /**
   * As {@link #onSameMount}, but a last name that is a link in pactfs stands for itself, as it does for a removal. So
   * does any link that is to be {@code removed}.
   */
  MountedPath nameOnSameMount(org.apache.hadoop.fs.Path other, Set<String> removed) {
    return Optional.ofNullable(other.getParent()).map(org.apache.hadoop.fs.Path::toUri)
        .filter(parent -> "file".equals(parent.getScheme()))
        .flatMap(parent -> at(throughLastingLinks(Path.of(parent.getPath()), removed, LINKS_MAX)))
        .map(parent -> parent.resolve(other.getName())).orElseGet(() -> onSameMount(other));
  }

  private Path throughLastingLinks(Path path, Set<String> removed, int linksLeft) {
    if (path.getParent() == null) {
      return path;
    }
    Path name = throughLastingLinks(path.getParent(), removed, linksLeft).resolve(path.getFileName()).normalize();
    if (at(name).filter(it -> it.isWithin(removed)).isPresent()) {
      return name;
    }
    if (linksLeft == 0) {
      throw new IllegalArgumentException(path + " has too many levels of links");
    }
    try {
      return throughLastingLinks(name.resolveSibling(Files.readSymbolicLink(name)), removed, linksLeft - 1);
    } catch (IOException noLink) {
      return name;
    }
  }

  private Optional<MountedPath> at(Path local) {
    return Optional.of(local).filter(it -> it.startsWith(mount))
        .map(it -> new MountedPath(mount, top, top).resolve(Path.of(mount).relativize(it).toString()));
  }

  /** Whether this is one of those paths in pactfs, or below one. */
  boolean isWithin(Set<String> paths) {
    return Stream.iterate(Path.of(inPactfs), Objects::nonNull, Path::getParent).map(Path::toString).anyMatch(paths::contains);
  }

  MountedPath resolve(String below) {
    return new MountedPath(mount, top, Path.of(inPactfs, below).toString());
  }

  MountedPath parent() {
    if (inPactfs.equals(top)) {
      throw new IllegalArgumentException(mount + " is the top of a mount; write to a folder below it");
    }
    return new MountedPath(mount, top, Path.of(inPactfs).getParent().toString());
  }

  Path local() {
    return Path.of(mount, inPactfs.substring(top.length()));
  }

  /** {@code Files.exists} takes an outage for an answer. */
  boolean exists() {
    try {
      Files.size(local());
      return true;
    } catch (NoSuchFileException missing) {
      return false;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}

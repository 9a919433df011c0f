package pactfs.spark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;

/** The {@code pactfs} program, as the driver's settings name it. Its complaints go to the driver's stderr. */
record Program(Configuration settings) {
  /** Even paths of the greatest length then fit on a command line. */
  private static final int PATHS_AT_ONCE = 250;

  Process start(List<String> arguments) {
    List<String> command = new ArrayList<>(List.of(settings.get("pactfs.program", "pactfs")));
    command.addAll(arguments);
    if (settings.get("pactfs.cluster") != null) {
      command.addAll(List.of("--cluster", settings.get("pactfs.cluster")));
    }
    try {
      return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    } catch (IOException error) {
      throw new UncheckedIOException("the driver needs `pactfs` on its PATH, or spark.hadoop.pactfs.program", error);
    }
  }

  /** Runs a command on all those paths, and gives the lines that it printed. It is for the work before a commit. */
  List<String> runOn(List<String> paths, String... command) {
    List<String> lines = new ArrayList<>();
    for (int done = 0; done < paths.size(); done += PATHS_AT_ONCE) {
      List<String> arguments = new ArrayList<>(List.of(command));
      arguments.addAll(paths.subList(done, Math.min(done + PATHS_AT_ONCE, paths.size())));
      Process process = start(arguments);
      try (var output = process.inputReader(StandardCharsets.UTF_8)) {
        process.getOutputStream().close();
        output.lines().forEach(lines::add);
        if (process.onExit().join().exitValue() != 0) {
          throw new IOException("`pactfs " + command[0] + "` failed; its reason is on the driver's stderr");
        }
      } catch (IOException error) {
        throw new UncheckedIOException("pactfs changed nothing: " + error.getMessage(), error);
      }
    }
    return lines;
  }
}

package peers;

import java.util.Arrays;
import java.util.Random;
import java.util.Scanner;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * The work of `pactfs bench storm`. A request is TASKS THREADS. Each task writes two 64 KiB files in
 * an attempt folder and renames that into its job's; then the 40 jobs publish by a rename.
 *
 * <p>The HDFS client starts two threads for each file and one JVM cannot start them fast enough,
 * so the tasks are shared among 8 processes.
 */
public final class Storm {
  private static final int JOBS = 40;
  private static final int PROCESSES = 8;
  private static final int FILE_BYTES = 64 << 10;
  private static final String[] FILES = {"a", "b"};
  /** Every file is a different window on this. */
  private static final byte[] NOISE = new byte[2 * FILE_BYTES];

  static {
    new Random(1).nextBytes(NOISE);
  }

  public static void main(String[] args) throws Exception {
    Process[] workers = new Process[PROCESSES];
    Scanner[] replies = new Scanner[PROCESSES];
    for (int w = 0; w < PROCESSES; w++) {
      workers[w] = new ProcessBuilder(System.getProperty("java.home") + "/bin/java", "-Xms512m", "-Xmx2g",
          "-XX:+UseParallelGC", "-XX:ParallelGCThreads=2", "-Djava.net.preferIPv4Stack=true",
          "-cp", System.getProperty("java.class.path"), Worker.class.getName(), "" + w)
          .redirectError(ProcessBuilder.Redirect.INHERIT).start();
      replies[w] = new Scanner(workers[w].getInputStream());
    }
    FileSystem fs = Bench.clients(1)[0];
    Bench.serve(words -> {
      Path root = Bench.fresh("storm");
      fs.mkdirs(new Path(root, "published"));
      Bench.loop(JOBS, JOBS, (t, job) -> fs.mkdirs(new Path(root, "job" + job)));
      ask(workers, replies, root + " " + words[0] + " " + words[1]);

      long began = System.nanoTime();
      ask(workers, replies, "go");
      Bench.loop(JOBS, JOBS, (t, job) ->
          Bench.check(fs.rename(new Path(root, "job" + job), new Path(root, "published/job" + job)), "publish"));
      double seconds = Bench.since(began);

      check(fs, new Path(root, "published"), Integer.parseInt(words[0]));
      fs.delete(root, true);
      return "seconds=" + seconds;
    });
  }

  private static void ask(Process[] workers, Scanner[] replies, String line) throws Exception {
    for (Process worker : workers) {
      worker.getOutputStream().write((line + "\n").getBytes());
      worker.getOutputStream().flush();
    }
    Arrays.stream(replies).forEach(Scanner::nextLine);
  }

  private static void check(FileSystem fs, Path published, int tasks) throws Exception {
    Bench.check(fs.getContentSummary(published).getFileCount() == FILES.length * tasks, "all is published");
    Bench.loop(32, tasks, (t, task) -> {
      for (int file = 0; file < FILES.length; file++) {
        byte[] found = Bench.read(fs, new Path(published, folder(task) + "/" + FILES[file]));
        Bench.check(Arrays.equals(found, content(task, file)), "a file reads back right");
      }
    });
  }

  private static String folder(int task) {
    return "job" + task % JOBS + "/task" + task;
  }

  private static byte[] content(int task, int file) {
    int start = (task * FILES.length + file) % FILE_BYTES;
    return Arrays.copyOfRange(NOISE, start, start + FILE_BYTES);
  }

  /** Worker NUMBER: reads ROOT TASKS THREADS, says "ready", waits for "go", runs its share, says "done". */
  public static final class Worker {
    public static void main(String[] args) throws Exception {
      int first = Integer.parseInt(args[0]);
      FileSystem[] clients = Bench.clients(4);
      for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
        String[] words = in.nextLine().split(" ");
        Path root = new Path(words[0]);
        int tasks = (Integer.parseInt(words[1]) - first + PROCESSES - 1) / PROCESSES;
        int threads = (Integer.parseInt(words[2]) + PROCESSES - 1) / PROCESSES;
        Runnable gate = () -> {
          System.out.println("ready");
          in.nextLine();
        };
        Bench.loop(threads, tasks, gate, (t, i) -> {
          FileSystem fs = clients[t % clients.length];
          int task = first + i * PROCESSES;
          Path attempt = new Path(root, "attempts/" + folder(task));
          for (int file = 0; file < FILES.length; file++) {
            Bench.write(fs, new Path(attempt, FILES[file]), content(task, file));
          }
          Bench.check(fs.rename(attempt, new Path(root, folder(task))), "commit");
        });
        System.out.println("done");
      }
    }
  }
}

package peers;

import java.io.IOException;
import java.security.PrivilegedExceptionAction;
import java.util.Scanner;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.UserGroupInformation;

/** What the drivers share: taking requests, clients, and a closed loop of threads. */
final class Bench {
  private Bench() {}

  interface Op {
    void run(int thread, int index) throws Exception;
  }

  interface Request {
    /** Returns figures, as NAME=NUMBER with spaces between. */
    String answer(String[] words) throws Exception;
  }

  /** Answers each line of stdin with one of stdout, so that a driver stays warm between runs. */
  static void serve(Request request) {
    try {
      for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
        System.out.println(request.answer(in.nextLine().split(" ")));
      }
    } catch (Throwable e) {
      fail(e);
    }
  }

  private static void fail(Throwable e) {
    e.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  static double loop(int threads, int count, Op op) throws InterruptedException {
    return loop(threads, count, () -> {}, op);
  }

  /**
   * Starts the threads, passes the gate, then runs op for each index below count. Returns the
   * seconds since the gate. Any failure ends the process.
   */
  static double loop(int threads, int count, Runnable gate, Op op) throws InterruptedException {
    AtomicInteger next = new AtomicInteger(threads);
    CountDownLatch go = new CountDownLatch(1);
    CountDownLatch done = new CountDownLatch(threads);
    for (int t = 0; t < threads; t++) {
      int thread = t;
      new Thread(() -> {
        try {
          go.await();
          for (int i = thread; i < count; i = next.getAndIncrement()) {
            op.run(thread, i);
          }
          done.countDown();
        } catch (Throwable e) {
          fail(e);
        }
      }).start();
    }
    gate.run();
    long began = System.nanoTime();
    go.countDown();
    done.await();
    return since(began);
  }

  /** Clients with a connection each: Hadoop shares one among all clients of one user object. */
  static FileSystem[] clients(int count) throws Exception {
    Configuration conf = new Configuration();
    FileSystem[] clients = new FileSystem[count];
    for (int i = 0; i < count; i++) {
      clients[i] = UserGroupInformation.createRemoteUser(System.getProperty("user.name"))
          .doAs((PrivilegedExceptionAction<FileSystem>) () -> FileSystem.newInstance(conf));
      clients[i].getFileStatus(new Path("/"));
    }
    return clients;
  }

  static Path fresh(String name) {
    return new Path("/" + name + "-" + System.nanoTime());
  }

  static void write(FileSystem fs, Path path, byte[] bytes) throws IOException {
    try (FSDataOutputStream out = fs.create(path)) {
      out.write(bytes);
    }
  }

  static byte[] read(FileSystem fs, Path path) throws IOException {
    try (FSDataInputStream in = fs.open(path)) {
      return in.readAllBytes();
    }
  }

  static double since(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }

  static int arg(String[] args, int index, int otherwise) {
    return index < args.length ? Integer.parseInt(args[index]) : otherwise;
  }

  static void check(boolean ok, String what) {
    if (!ok) {
      throw new IllegalStateException("this check failed: " + what);
    }
  }
}

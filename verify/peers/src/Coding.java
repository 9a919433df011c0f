package peers;

import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.io.IOUtils;
import org.apache.hadoop.io.erasurecode.ECSchema;
import org.apache.hadoop.hdfs.protocol.ErasureCodingPolicy;

/**
 * The rows of `verify/yardsticks/coding`, with HDFS's Reed-Solomon 8+4. It needs 24 datanodes, and kills four. $FILE_MIB sizes its eight files.
 * HDFS codes a file only as it is written, so converting is copying. What is read is compared while the clock runs.
 */
public final class Coding {
  private static final int FILES = 8;
  private static final int MIB = 1 << 20;
  private static final int MIB_EACH = Integer.parseInt(System.getenv().getOrDefault("FILE_MIB", "256"));
  private static final List<ProcessHandle> PROCESSES = new ArrayList<>();

  public static void main(String[] args) throws Exception {
    for (int number = 1; number <= 24; number++) {
      PROCESSES.add(daemon("dn" + number));
    }
    PROCESSES.addAll(List.of(daemon("nn1"), daemon("nn2"), ProcessHandle.current()));
    FileSystem[] fs = Bench.clients(FILES);
    DistributedFileSystem admin = (DistributedFileSystem) fs[0];
    ErasureCodingPolicy policy = new ErasureCodingPolicy(new ECSchema("rs", 8, 4), MIB);
    admin.addErasureCodingPolicies(new ErasureCodingPolicy[] {policy});
    admin.enableErasureCodingPolicy(policy.getName());
    admin.mkdirs(new Path("/coded"));
    admin.setErasureCodingPolicy(new Path("/coded"), policy.getName());

    // Every MiB is a different window on this.
    byte[] noise = new byte[MIB + FILES * MIB_EACH];
    new SplittableRandom().nextBytes(noise);
    Bench.loop(FILES, FILES, (t, i) -> {
      try (OutputStream out = fs[i].create(new Path("/copies/" + i))) {
        for (int start = i * MIB_EACH; start < (i + 1) * MIB_EACH; start++) {
          out.write(noise, start, MIB);
        }
      }
    });
    show("read copies", reading(fs, "/copies/", noise));
    show("convert", (t, i) -> IOUtils.copyBytes(fs[i].open(new Path("/copies/" + i)), fs[i].create(new Path("/coded/" + i)), MIB, true));
    show("read fragments", reading(fs, "/coded/", noise));
    for (int count = 1; count <= 4; count++) {
      PROCESSES.remove(0).destroyForcibly();
      if (count == 1 || count == 4) {
        show("read with " + count + " of 24 down", reading(fs, "/coded/", noise));
      }
    }
    System.exit(0);
  }

  private static ProcessHandle daemon(String name) throws Exception {
    String pid = Files.readString(Paths.get(System.getProperty("peers.dir"), "run", name + ".pid"));
    return ProcessHandle.of(Long.parseLong(pid.trim())).orElseThrow();
  }

  private static Bench.Op reading(FileSystem[] fs, String folder, byte[] noise) {
    return (t, i) -> {
      byte[] buffer = new byte[MIB];
      try (InputStream in = fs[i].open(new Path(folder + i))) {
        for (int start = i * MIB_EACH; start < (i + 1) * MIB_EACH; start++) {
          Bench.check(Arrays.equals(buffer, 0, in.readNBytes(buffer, 0, MIB), noise, start, start + MIB), "reads back right");
        }
        Bench.check(in.read() < 0, "the file ends");
      }
    };
  }

  /** Prints the medians of three runs, after one that warms the JVMs. */
  private static void show(String what, Bench.Op work) throws Exception {
    double[] cpu = new double[3];
    double[] seconds = new double[3];
    Bench.loop(FILES, FILES, work);
    for (int run = 0; run < 3; run++) {
      double before = cpuSeconds();
      seconds[run] = Bench.loop(FILES, FILES, work);
      cpu[run] = cpuSeconds() - before;
    }
    Arrays.sort(cpu);
    Arrays.sort(seconds);
    double gb = (double) FILES * MIB_EACH * MIB / 1e9;
    System.out.printf("%-28s %5.2f core-s/GB %6.2f GB/s%n", what, cpu[1] / gb, gb / seconds[1]);
  }

  private static double cpuSeconds() {
    return PROCESSES.stream().mapToLong(it -> it.info().totalCpuDuration().orElseThrow().toMillis()).sum() / 1e3;
  }
}

package peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.spark.HashPartitioner;
import org.apache.spark.SparkConf;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.resource.ResourceProfile;
import org.apache.spark.resource.ResourceProfileBuilder;
import org.apache.spark.resource.TaskResourceRequests;
import scala.Tuple2;

/**
 * SparkJobs PACTFS: takes the requests of {@link Night}, in one application with a FAIR pool for each
 * job. The way "own" runs {@link Tasks}; "pipe" runs the task programs of the executable PACTFS;
 * "own-2x" runs two tasks in each slot, so that one can compute while the other waits for HDFS.
 */
public final class SparkJobs {
  private static final int PIPE_BYTES = 256 << 10;
  /** Parsed once in each executor. */
  private static final Configuration CONF = new Configuration();

  public static void main(String[] args) throws Exception {
    try (JavaSparkContext spark = new JavaSparkContext(new SparkConf().setAppName("night"))) {
      ResourceProfile halfSlot = new ResourceProfileBuilder().require(new TaskResourceRequests().cpus(1)).build();
      Bench.serve(new Night(fs(), (way, tasks, splits) -> {
        spark.setLocalProperty("spark.scheduler.pool", tasks.job().name());
        JavaRDD<byte[]> input = spark.parallelize(splits, splits.size()).map(split -> tasks.job().read(fs(), split));
        switch (way) {
          case "own" -> runOwn(tasks, input, stage -> stage);
          case "own-2x" -> runOwn(tasks, input, stage -> stage.withResources(halfSlot));
          case "pipe" -> runPiped(tasks, input, args[0]);
          default -> throw new IllegalArgumentException(way);
        }
      })::answer);
    }
  }

  private static void runOwn(Tasks tasks, JavaRDD<byte[]> input, UnaryOperator<JavaRDD<byte[]>> booked) {
    if (tasks.job().kind() == Job.Kind.SCATTER) {
      booked.apply(input).foreach(text -> tasks.writeLanes(fs(), TaskContext.getPartitionId(), tasks.deal(text)));
    } else {
      write(tasks, booked.apply(shuffle(tasks, booked.apply(input.map(tasks::map))).map(tasks::reduce)));
    }
  }

  private static void runPiped(Tasks tasks, JavaRDD<byte[]> input, String pactfs) {
    // The combiner is fed within the shell, which spares the JVM the map's raw output.
    String combine = " | sort --parallel=1 -S 64M | task sum";
    JavaRDD<byte[]> mapped = pipe(input, pactfs, switch (tasks.job().kind()) {
      case WORDS -> "task words" + combine;
      case KMERS -> "task kmers" + combine;
      case SORT -> "task position";
      case RECORDS -> "cat";
      case SCATTER -> "cd \"$(mktemp -d -p \"$SPARK_LOCAL_DIRS\")\" && task lanes && pwd";
    });
    if (tasks.job().kind() == Job.Kind.SCATTER) {
      mapped.foreach(folder -> tasks.writeLanes(fs(), TaskContext.getPartitionId(), takeLanes(folder)));
    } else {
      write(tasks, pipe(shuffle(tasks, mapped).map(Lines::sort), pactfs, tasks.job().counts() ? "task sum" : "cat"));
    }
  }

  /** Here and below, each partition is one array of whole lines. */
  private static JavaRDD<byte[]> shuffle(Tasks tasks, JavaRDD<byte[]> mapped) {
    return mapped
        .flatMapToPair(text -> {
          byte[][] hands = tasks.deal(text);
          return IntStream.range(0, hands.length).mapToObj(reduce -> new Tuple2<>(reduce, hands[reduce])).iterator();
        })
        .partitionBy(new HashPartitioner(tasks.job().reduces()))
        .mapPartitions(hands -> {
          List<byte[]> pieces = new ArrayList<>();
          hands.forEachRemaining(hand -> pieces.add(hand._2()));
          return List.of(Lines.join(pieces)).iterator();
        });
  }

  private static JavaRDD<byte[]> pipe(JavaRDD<byte[]> input, String pactfs, String script) {
    List<String> command = List.of("bash", "-o", "pipefail", "-c", "task() { \"$0\"-bench bench-task \"$1\"; }; " + script, pactfs);
    // `pipe` puts the last newline back.
    return input.filter(text -> text.length > 0).map(text -> new String(text, 0, text.length - 1, ISO_8859_1))
        .pipe(command, Map.of("LC_ALL", "C"), false, PIPE_BYTES, ISO_8859_1.name())
        .mapPartitions(SparkJobs::join);
  }

  private static Iterator<byte[]> join(Iterator<String> lines) {
    StringBuilder text = new StringBuilder();
    lines.forEachRemaining(line -> text.append(line).append('\n'));
    return List.of(text.toString().getBytes(ISO_8859_1)).iterator();
  }

  private static byte[][] takeLanes(byte[] line) throws IOException {
    Path folder = Path.of(new String(line, ISO_8859_1).strip());
    byte[][] lanes = new byte[Tasks.LANES][];
    for (int lane = 0; lane < lanes.length; lane++) {
      lanes[lane] = Files.readAllBytes(folder.resolve("lane-" + lane));
      Files.delete(folder.resolve("lane-" + lane));
    }
    Files.delete(folder);
    return lanes;
  }

  private static void write(Tasks tasks, JavaRDD<byte[]> parts) {
    parts.foreach(text -> tasks.writePart(fs(), TaskContext.getPartitionId(), text));
  }

  private static FileSystem fs() throws IOException {
    return FileSystem.get(CONF);
  }
}

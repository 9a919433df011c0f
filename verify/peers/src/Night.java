package peers;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Runs jobs on either engine: submitted together, each published by a rename, all checked afterwards.
 *
 * <pre>
 * load DIR           takes the jobs, input and right answers of `pactfs bench night --bare --export DIR`
 * records EACH DATA  makes input like that of `pactfs bench sort`: 32 files of so many records, of text or noise
 * run WAY [JOBS]     runs all jobs, or the first few
 * </pre>
 */
final class Night {
  interface Engine {
    /** Returns once all of the job's output has been written. */
    void run(String way, Tasks tasks, List<String> splits) throws Exception;
  }

  private static final int RECORD_BYTES = 100;
  private static final int KEY_BYTES = 10;
  private static final int RECORD_FILES = 32;
  private static final int RECORD_SPLIT_BYTES = 16 << 20;
  private static final int RECORD_REDUCES = 32;

  private final FileSystem fs;
  private final Engine engine;
  private final List<Job> jobs = new ArrayList<>();
  private final Map<Job, Map<String, Summary.Digest>> expected = new ConcurrentHashMap<>();

  Night(FileSystem fs, Engine engine) {
    this.fs = fs;
    this.engine = engine;
  }

  String answer(String[] words) throws Exception {
    switch (words[0]) {
      case "load" -> load(String.join(" ", Arrays.copyOfRange(words, 1, words.length)));
      case "records" -> makeRecords(Integer.parseInt(words[1]), words[2].equals("noise"));
      case "run" -> {
        return "seconds=" + run(words[1], jobs.subList(0, Bench.arg(words, 2, jobs.size())));
      }
      default -> throw new IllegalArgumentException(words[0]);
    }
    return "jobs=" + jobs.size() + " tasks=" + jobs.stream().mapToInt(job -> job.maps() + job.reduces()).sum();
  }

  private void load(String export) throws Exception {
    FileSystem local = FileSystem.getLocal(fs.getConf()).getRaw();
    List<Path> files = new ArrayList<>();
    for (String line : Files.readAllLines(java.nio.file.Path.of(export, "jobs.tsv"))) {
      String[] fields = line.split("\t");
      Job.Kind kind = Job.Kind.valueOf(fields[1].toUpperCase(Locale.ROOT));
      jobs.add(new Job(fields[0], kind, 1 << 20, Integer.parseInt(fields[2]), Integer.parseInt(fields[3])));
      Arrays.stream(local.listStatus(new Path(export, "input/" + fields[0]))).map(FileStatus::getPath).forEach(files::add);
    }
    Bench.loop(32, files.size(), (t, i) -> {
      Path file = files.get(i);
      Bench.write(fs, new Path("/input/" + file.getParent().getName(), file.getName()), Bench.read(local, file));
    });
    Bench.loop(8, jobs.size(), (t, i) ->
        expected.put(jobs.get(i), Summary.of(local, new Path(export, "results/" + jobs.get(i).name()), jobs.get(i))));
  }

  private void makeRecords(int each, boolean incompressible) throws Exception {
    int maps = RECORD_FILES * ((each * RECORD_BYTES - 1) / RECORD_SPLIT_BYTES + 1);
    Job job = new Job("records", Job.Kind.RECORDS, RECORD_SPLIT_BYTES, maps, RECORD_REDUCES);
    Map<String, Summary.Digest> digest = new ConcurrentHashMap<>();
    Bench.loop(16, RECORD_FILES, (t, file) -> {
      byte[] text = new byte[each * RECORD_BYTES];
      new SplittableRandom().nextBytes(text);
      for (int i = 0; i < text.length; i++) {
        int column = i % RECORD_BYTES;
        int random = text[i] & 255;
        int symbol = !incompressible ? '0' + random % 64 : random <= '\r' ? 255 - random : random;
        text[i] = (byte) (column == KEY_BYTES ? '\t' : column == RECORD_BYTES - 1 ? '\n' : symbol);
      }
      Bench.write(fs, new Path(job.input(), "" + file), text);
      digest.merge("part", Summary.Digest.of(text), Summary.Digest::plus);
    });
    jobs.add(job);
    expected.put(job, digest);
  }

  private double run(String way, List<Job> chosen) throws Exception {
    Path root = Bench.fresh("results");
    double seconds = Bench.loop(chosen.size(), chosen.size(), (t, i) -> {
      Job job = chosen.get(i);
      Path staging = new Path(root, job.name() + ".staging");
      List<String> splits = job.splits(fs);
      engine.run(way, Tasks.plan(fs, job, splits, staging), splits);
      Bench.check(fs.rename(staging, new Path(root, job.name())), "publish");
    });
    Bench.loop(4, chosen.size(), (t, i) -> {
      Job job = chosen.get(i);
      Bench.check(Summary.of(fs, new Path(root, job.name()), job).equals(expected.get(job)), job.name() + " is right");
    });
    fs.delete(root, true);
    // Spark removes a shuffle's files once its driver has collected the RDD.
    System.gc();
    return seconds;
  }
}

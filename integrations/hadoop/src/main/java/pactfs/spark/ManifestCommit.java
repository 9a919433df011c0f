package pactfs.spark;

import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.spark.internal.io.FileCommitProtocol;
import org.apache.spark.internal.io.FileNameSpec;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.types.StructType;
import pactfs.spark.Batch.Request;
import pactfs.spark.Inheritance.Model;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;

/**
 * A manifest committer, whose job commit is one transaction.
 *
 * <p>Each attempt of a task writes through the mount, into a folder of its own below a hidden staging folder. Its
 * commit moves nothing: it only sends the driver a manifest of its files. The driver keeps one manifest for each task,
 * so a speculative or late attempt needs no fencing. One transaction then removes what is overwritten, renames the
 * files of those manifests into place, and removes the staging folder. Until then the output is untouched.
 *
 * <p>The driver makes one of these for a job, and each attempt gets a serialized copy.
 */
final class ManifestCommit extends FileCommitProtocol implements Serializable {
  /** One line of a manifest. Its paths are those in pactfs. */
  private record Move(String staged, String folder, String name) implements Serializable {}

  /** Far fewer than a transaction holds. */
  private static final int PAIRS_AT_ONCE = 250;

  private final String jobId;
  private MountedPath output;
  private final MountedPath staging;
  private final boolean overwritesPartitions;
  private final TreeSet<String> overwritten = new TreeSet<>();

  // Only the driver has these.
  private final transient boolean isNew;
  private final transient Optional<StaticPartition> partition;
  private final transient Optional<StructType> partitionColumns;
  /** Whether the job runs only because its partition is missing, and so must fail if another makes that. */
  private final transient boolean claimsPartition;

  // Only an attempt has these.
  private transient MountedPath attemptFolder;
  private transient ArrayList<Move> manifest;

  /** {@code given} is the output as Spark names it. */
  ManifestCommit(String jobId, String given, MountedPath output, boolean overwritesPartitions) {
    Releases.checkMayChange();
    Optional<InsertIntoHadoopFsRelationCommand> insert = StaticPartition.runningInsert(given);
    partition = insert.flatMap(StaticPartition::overwrittenBy);
    partitionColumns = insert.flatMap(it -> OptionConverters.toJava(it.catalogTable())).map(table -> table.partitionSchema());
    this.jobId = jobId;
    this.output = output;
    this.overwritesPartitions = overwritesPartitions;
    // Beside the output, which must stay absent. Spark's readers skip a name that starts with a dot.
    staging = output.parent().resolve(".spark-staging-" + jobId);
    isNew = !output.exists();
    claimsPartition = !isNew && partition.filter(StaticPartition::mustBeNew).isPresent();
  }

  /** Spark calls this before the job starts, for what it overwrites. */
  @Override
  public boolean deleteWithJob(FileSystem files, Path path, boolean recursive) {
    MountedPath name = output.nameOnSameMount(path, overwritten);
    overwritten.add(name.inPactfs());
    // If the output is a link, a folder takes its place.
    if (MountedPath.of(path).equals(Optional.of(output))) {
      output = name;
    }
    return true;
  }

  @Override
  public void setupJob(JobContext job) {
    createStaging();
    // The commit will need the program and a key to the mounted cluster. It is better to hear of their lack now.
    try (Batch batch = new Batch(job.getConfiguration())) {
      batch.transact(List.of(Request.stat(staging.inPactfs())));
    } catch (RuntimeException error) {
      FileUtil.fullyDelete(staging.local().toFile());
      throw error;
    }
  }

  @Override
  public void setupTask(TaskAttemptContext attempt) {
    StagedFileSystem.register(attempt.getConfiguration());
    // An attempt's id repeats when a stage is retried.
    attemptFolder = staging.resolve(UUID.randomUUID().toString());
    manifest = new ArrayList<>();
  }

  @Override
  public String newTaskTempFile(TaskAttemptContext attempt, Option<String> partition, FileNameSpec name) {
    if (partition.isDefined() && Stream.of(partition.get().split("/")).anyMatch(it -> it.startsWith(".") || it.endsWith("._COPYING_"))) {
      throw new IllegalArgumentException("readers would take the partition " + partition.get() + " for hidden, so nothing is written");
    }
    MountedPath folder = partition.isDefined() ? output.resolve(partition.get()) : output;
    return stage(attempt, folder, name);
  }

  @Override
  public String newTaskTempFileAbsPath(TaskAttemptContext attempt, String folder, FileNameSpec name) {
    throw new IllegalArgumentException("a partition must lie in its table's folder, and " + folder + " does not");
  }

  private String stage(TaskAttemptContext attempt, MountedPath folder, FileNameSpec name) {
    if (manifest.isEmpty()) {
      try {
        // Not its parents: an attempt that outlives its job must fail, and not make the staging folder again.
        Files.createDirectory(attemptFolder.local());
      } catch (IOException error) {
        throw new UncheckedIOException("is pactfs mounted on " + output.mount() + " here, as on the driver?", error);
      }
    }
    int task = attempt.getTaskAttemptID().getTaskID().getId();
    MountedPath staged = attemptFolder.resolve(manifest.size() + name.suffix());
    // Spark's own count starts again for each partition, and several partitions may have one folder.
    String finalName = String.format("%spart-%05d-%s-%05d%s", name.prefix(), task, jobId, manifest.size(), name.suffix());
    manifest.add(new Move(staged.inPactfs(), folder.inPactfs(), finalName));
    return StagedFileSystem.pathOf(staged);
  }

  /** The files have been closed, which on the mount makes them durable. */
  @Override
  public TaskCommitMessage commitTask(TaskAttemptContext attempt) {
    Umask.of(attempt).ifPresent(umask -> manifest.forEach(move -> umask.applyTo(new MountedPath(output.mount(), output.top(), move.staged()))));
    return new TaskCommitMessage(manifest.toArray(Move[]::new));
  }

  /** Its files go with the staging folder. */
  @Override
  public void abortTask(TaskAttemptContext attempt) {}

  @Override
  @SuppressWarnings("try")
  public void commitJob(JobContext job, Seq<TaskCommitMessage> messages) {
    List<Move> moves = new ArrayList<>();
    CollectionConverters.asJava(messages).forEach(message -> moves.addAll(List.of((Move[]) message.obj())));
    Set<String> folders = new TreeSet<>();
    moves.forEach(move -> folders.add(move.folder()));
    Stream<String> replaced = overwritesPartitions
        ? folders.stream().map(folder -> folder.substring(output.inPactfs().length() + 1))
        : partition.map(StaticPartition::folder).stream();
    PartitionFolders existing = new PartitionFolders(output, partitionColumns);
    replaced.forEach(below -> {
      for (String found : existing.of(below)) {
        if (claimsPartition) {
          throw StaticPartition.exists(below);
        }
        overwritten.add(output.nameOnSameMount(new Path("file", null, output.resolve(found).local().toString()), overwritten).inPactfs());
      }
      overwritten.add(output.resolve(below).inPactfs());
    });

    List<Request> requests = new ArrayList<>();
    Optional<String> model = Umask.of(job).map(umask -> umask.makeFolder(staging.resolve("model")));
    if (claimsPartition) {
      MountedPath folder = output.resolve(partition.get().folder());
      requests.addAll(makeFolders(List.of(folder.parent().inPactfs()), model));
      requests.add(makeNewFolder(folder.inPactfs(), model));
    }
    Set<String> emptied = guardingFolders(job);
    overwritten.stream().filter(path -> !emptied.contains(path)).forEach(path -> requests.add(Request.removeIfPresent(path)));
    // If another job has made the output meanwhile, this one fails, and their files are not mixed.
    requests.addAll(isNew ? List.of(makeNewFolder(output.inPactfs(), model)) : makeFolders(List.of(output.inPactfs()), model));
    Map<String, String> places = new TreeMap<>();
    folders.forEach(folder -> places.put(folder, placeOf(folder)));
    requests.addAll(makeFolders(places.values(), model));
    List<String> sources = restage(job, moves, places, emptied);
    for (int index = 0; index < moves.size(); index++) {
      Move move = moves.get(index);
      requests.add(Request.rename(sources.get(index), places.get(move.folder()) + "/" + move.name()));
    }
    if (job.getConfiguration().getBoolean("mapreduce.fileoutputcommitter.marksuccessfuljobs", true)) {
      requests.add(Request.createIfAbsent(output.resolve("_SUCCESS").inPactfs()));
    }
    requests.add(Request.removeIfPresent(staging.inPactfs()));
    try (MountRefresh refresh = new MountRefresh(staging); Batch batch = new Batch(job.getConfiguration())) {
      batch.transact(emptied, 0, requests);
      MountedWrite.noteCommit();
    } catch (Batch.UnknownOutcome error) {
      throw new UncheckedIOException("the job may have committed: " + error.getMessage(), error.getCause());
    }
  }

  /**
   * Those of the overwritten folders that keep somebody out or have an ACL. They are emptied, since a new folder would show
   * the new rows to others. That takes a request for each name in them, and conflicts with appends, so the rest are removed.
   */
  private Set<String> guardingFolders(JobContext job) {
    Set<String> guarding = new TreeSet<>();
    if (!overwritten.isEmpty() && !isNew && !claimsPartition) {
      try (Batch batch = new Batch(job.getConfiguration())) {
        batch.statEach(List.copyOf(overwritten)).forEach((path, stat) -> {
          if (!stat.path("ok").asBoolean() && !Set.of("not_found", "not_a_directory").contains(stat.path("error").asText())) {
            throw new IllegalStateException("pactfs changed nothing: " + stat.path("message").asText());
          }
          boolean guards = stat.path("acl").asBoolean() || (stat.path("mode").asInt() & 055) != 055;
          if (guards && stat.path("type").asText().equals("dir") && Inheritance.upwards(path).skip(1).noneMatch(overwritten::contains)) {
            guarding.add(path);
          }
        });
      }
    }
    return guarding;
  }

  /** A request cannot give a mode, but a copy of the empty folder {@code model} has that one's. */
  private static Request makeNewFolder(String folder, Optional<String> model) {
    return model.map(it -> Request.copy(it, folder)).orElse(Request.mkdir(folder));
  }

  /** As {@code mkdir -p} of each. */
  private List<Request> makeFolders(Collection<String> folders, Optional<String> model) {
    Stream<Request> copies = model.stream().flatMap(it -> folders.stream().flatMap(Inheritance::upwards)
        .filter(folder -> (folder + "/").startsWith(output.inPactfs() + "/")).distinct().sorted().map(folder -> Request.copyIfAbsent(it, folder)));
    return Stream.concat(copies, folders.stream().map(Request::mkdirs)).toList();
  }

  /**
   * Gives each file what its folder passes on, by copying it within the staging folder, which moves no bytes. That is
   * done beforehand, since copies would make the commit larger than renames do. Returns where each file is now.
   */
  private List<String> restage(JobContext job, List<Move> moves, Map<String, String> places, Set<String> emptied) {
    try (Batch batch = new Batch(job.getConfiguration())) {
      Predicate<String> isRemoved = path -> !emptied.contains(path) && Inheritance.upwards(path).anyMatch(overwritten::contains);
      Acls acls = new Acls(new Program(job.getConfiguration()));
      Map<String, Model> models = Inheritance.unlike(staging, places.values(), isRemoved, batch, acls);
      Map<Model, String> twins = new HashMap<>();
      List<Request> pairs = new ArrayList<>();
      for (Model model : new HashSet<>(models.values())) {
        // It is made there and moved out in one transaction, so nobody sees it there.
        String made = (model.folder().equals("/") ? "" : model.folder()) + "/.spark-staging-" + UUID.randomUUID();
        twins.put(model, staging.resolve("like-" + twins.size()).inPactfs());
        pairs.addAll(List.of(Request.mkdir(made), Request.rename(made, twins.get(model))));
      }
      List<String> sources = new ArrayList<>();
      Map<String, List<String>> byDefaultAcl = new HashMap<>();
      for (Move move : moves) {
        Model model = models.get(places.get(move.folder()));
        String source = model == null ? move.staged() : twins.get(model) + "/" + sources.size();
        if (model != null) {
          // The original goes at once, or a quota would count both.
          pairs.addAll(List.of(Request.copy(move.staged(), source), Request.remove(move.staged())));
          model.otherDefaultAcl().ifPresent(acl -> byDefaultAcl.computeIfAbsent(acl, it -> new ArrayList<>()).add(source));
        }
        sources.add(source);
      }
      for (int done = 0; done < pairs.size(); done += 2 * PAIRS_AT_ONCE) {
        batch.transact(pairs.subList(done, Math.min(done + 2 * PAIRS_AT_ONCE, pairs.size())));
      }
      // A copy keeps its original's ACL, or at least its mode.
      byDefaultAcl.values().forEach(files -> acls.copy(newFileBeside(files.get(0), job), files));
      return sources;
    } catch (Batch.UnknownOutcome error) {
      throw new UncheckedIOException("pactfs changed nothing, since contact was lost before the commit", error.getCause());
    }
  }

  private String newFileBeside(String file, JobContext job) {
    MountedPath made = new MountedPath(output.mount(), output.top(), file + ".model");
    try {
      Files.createFile(made.local());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    Umask.of(job).ifPresent(umask -> umask.applyTo(made));
    return made.inPactfs();
  }

  /** Where a folder's files go: through its links, unless the commit removes those. */
  private String placeOf(String folder) {
    MountedPath name = new MountedPath(output.mount(), output.top(), folder);
    return name.isWithin(overwritten) ? folder : output.onSameMount(new Path("file", null, name.local().toString())).inPactfs();
  }

  /** A commit whose outcome is unknown either came before this, or conflicts with it. */
  @Override
  public void abortJob(JobContext job) {
    try (Batch batch = new Batch(job.getConfiguration())) {
      batch.transact(List.of(Request.removeIfPresent(staging.inPactfs())));
    } catch (RuntimeException error) {
      // Throwing would hide why the job failed.
      log().warn("cannot remove {}", staging.local(), error);
    }
  }

  /**
   * If the output's folder stays, this is made in there and moved out, so that its files inherit that group and copies.
   * That folder no longer guards them then, nor does a partition's, so this one is private.
   */
  private void createStaging() {
    try {
      var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
      if (!isNew && !overwritten.contains(output.inPactfs())) {
        try {
          Files.move(Files.createDirectory(output.local().resolve(staging.local().getFileName()), mode), staging.local());
          return;
        } catch (NoSuchFileException | AccessDeniedException replacedOrClosed) {
          FileUtil.fullyDelete(output.local().resolve(staging.local().getFileName()).toFile());
        }
      }
      Files.createDirectories(staging.parent().local());
      Files.createDirectory(staging.local(), mode);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}

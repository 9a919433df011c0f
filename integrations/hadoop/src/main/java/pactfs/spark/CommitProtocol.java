package pactfs.spark;

import java.io.Serializable;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.spark.internal.io.FileCommitProtocol;
import org.apache.spark.internal.io.FileNameSpec;
import org.apache.spark.sql.classic.SparkSession;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.OptionConverters;

/**
 * The class to name in {@code spark.sql.sources.commitProtocolClass}. An output below a pactfs mount gets a
 * {@link ManifestCommit}, and any other gets Spark's usual protocol.
 */
public final class CommitProtocol extends FileCommitProtocol implements Serializable {
  private static final String USUAL = "org.apache.spark.sql.execution.datasources.SQLHadoopMapReduceCommitProtocol";

  private final FileCommitProtocol chosen;

  public CommitProtocol(String jobId, String output, boolean overwritesPartitions) {
    OptionConverters.toJava(SparkSession.getActiveSession()).ifPresent(Extensions::ensureIn);
    chosen = MountedPath.of(new Path(output))
        .<FileCommitProtocol>map(path -> new ManifestCommit(jobId, output, path, overwritesPartitions))
        .orElseGet(() -> instantiate(USUAL, jobId, output, overwritesPartitions));
  }

  @Override
  public boolean deleteWithJob(FileSystem files, Path path, boolean recursive) {
    return chosen.deleteWithJob(files, path, recursive);
  }

  @Override
  public void setupJob(JobContext job) {
    chosen.setupJob(job);
  }

  @Override
  public void setupTask(TaskAttemptContext attempt) {
    chosen.setupTask(attempt);
  }

  @Override
  public String newTaskTempFile(TaskAttemptContext attempt, Option<String> partition, FileNameSpec name) {
    return chosen.newTaskTempFile(attempt, partition, name);
  }

  @Override
  public String newTaskTempFileAbsPath(TaskAttemptContext attempt, String folder, FileNameSpec name) {
    return chosen.newTaskTempFileAbsPath(attempt, folder, name);
  }

  @Override
  public TaskCommitMessage commitTask(TaskAttemptContext attempt) {
    return chosen.commitTask(attempt);
  }

  @Override
  public void abortTask(TaskAttemptContext attempt) {
    chosen.abortTask(attempt);
  }

  @Override
  public void onTaskCommit(TaskCommitMessage message) {
    chosen.onTaskCommit(message);
  }

  @Override
  public void commitJob(JobContext job, Seq<TaskCommitMessage> messages) {
    chosen.commitJob(job, messages);
  }

  @Override
  public void abortJob(JobContext job) {
    chosen.abortJob(job);
  }
}

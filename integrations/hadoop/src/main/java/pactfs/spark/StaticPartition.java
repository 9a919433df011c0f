package pactfs.spark;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;

/**
 * The folder, below its table, that {@code INSERT OVERWRITE ... PARTITION} names. Spark tells a commit protocol of it
 * only if it exists as the job starts, though another job may make it before this one commits.
 */
record StaticPartition(String folder, boolean mustBeNew) {
  static Optional<StaticPartition> overwrittenBy(InsertIntoHadoopFsRelationCommand insert) {
    return Optional.of(insert).filter(it -> it.mode() == SaveMode.Overwrite && it.staticPartitions().nonEmpty())
        .map(it -> new StaticPartition(folderOf(it), it.ifPartitionNotExists()));
  }

  /** A session that lacks {@link Extensions} has no {@link MountedWrite}, so its statement is looked up. */
  static Optional<InsertIntoHadoopFsRelationCommand> runningInsert(String output) {
    return MountedWrite.runningInsert().or(() -> Optional.of(runningInserts(output)).filter(all -> all.size() == 1).map(all -> all.get(0)))
        .filter(insert -> insert.outputPath().toString().equals(output));
  }

  static IllegalArgumentException exists(String folder) {
    return new IllegalArgumentException("the partition " + folder + " exists, so nothing is changed");
  }

  /** Spark asks only the catalog whether a partition exists, so {@code IF NOT EXISTS} would overwrite one that only the folder has. */
  static void checkIsNew(InsertIntoHadoopFsRelationCommand insert) {
    if (insert.ifPartitionNotExists() && MountedPath.of(insert.outputPath()).get().resolve(folderOf(insert)).exists()) {
      throw exists(folderOf(insert));
    }
  }

  /** Those into {@code output} of this thread's statement, which is a union if it has several INSERT clauses. */
  private static List<InsertIntoHadoopFsRelationCommand> runningInserts(String output) {
    return OptionConverters.toJava(SparkSession.getActiveSession())
        .map(session -> session.sparkContext().getLocalProperty(SQLExecution.EXECUTION_ID_KEY()))
        .map(id -> SQLExecution.getQueryExecution(Long.parseLong(id)))
        .map(QueryExecution::analyzed).stream()
        .flatMap(plan -> plan instanceof Union union ? CollectionConverters.asJava(union.children()).stream() : Stream.of(plan))
        .map(plan -> plan instanceof InsertIntoHadoopFsRelationCommand insert ? insert : null)
        .filter(insert -> insert != null && insert.outputPath().toString().equals(output))
        .toList();
  }

  private static String folderOf(InsertIntoHadoopFsRelationCommand insert) {
    return CollectionConverters.asJava(insert.partitionColumns()).stream()
        .map(column -> column.name())
        .filter(insert.staticPartitions()::contains)
        .map(name -> ExternalCatalogUtils.getPartitionPathString(name, insert.staticPartitions().apply(name)))
        .collect(Collectors.joining("/"));
  }
}

package pactfs.spark;

import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils;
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
  /** That of the command which this thread is running. */
  static Optional<StaticPartition> beingOverwritten() {
    return runningInsert()
        .filter(insert -> insert.mode() == SaveMode.Overwrite && insert.staticPartitions().nonEmpty())
        .map(insert -> new StaticPartition(folderOf(insert), insert.ifPartitionNotExists()));
  }

  static Optional<InsertIntoHadoopFsRelationCommand> runningInsert() {
    return OptionConverters.toJava(SparkSession.getActiveSession())
        .map(session -> session.sparkContext().getLocalProperty(SQLExecution.EXECUTION_ID_KEY()))
        .map(id -> SQLExecution.getQueryExecution(Long.parseLong(id)))
        .map(QueryExecution::analyzed)
        .map(plan -> plan instanceof InsertIntoHadoopFsRelationCommand insert ? insert : null);
  }

  private static String folderOf(InsertIntoHadoopFsRelationCommand insert) {
    return CollectionConverters.asJava(insert.partitionColumns()).stream()
        .map(column -> column.name())
        .filter(insert.staticPartitions()::contains)
        .map(name -> ExternalCatalogUtils.getPartitionPathString(name, insert.staticPartitions().apply(name)))
        .collect(Collectors.joining("/"));
  }
}

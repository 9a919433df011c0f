package pactfs.spark;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.CatalogTableType;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.ExternalCommandRunner;
import org.apache.spark.sql.execution.command.CommandUtils;
import org.apache.spark.sql.execution.command.DDLUtils;
import org.apache.spark.sql.execution.command.TruncateTableCommand;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import pactfs.spark.Batch.Request;

/**
 * {@code TRUNCATE TABLE} as one transaction, which empties the table's folder and those of its partitions, and leaves them their rights.
 *
 * <p>Spark's own empties the partitions that the catalog lists, which here are none, and removes file by file.
 */
record Truncation(CatalogTable table) implements ExternalCommandRunner {
  /** Empty for what Spark refuses, and for a table of Hive's whose partitions the catalog has. */
  static Optional<Truncation> of(TruncateTableCommand command) {
    return CatalogRules.mountedTable(command.tableName())
        .filter(table -> command.partitionSpec().isEmpty() && table.tableType().equals(CatalogTableType.MANAGED()))
        .filter(table -> table.partitionColumnNames().isEmpty() || !DDLUtils.isHiveTable(table))
        .map(Truncation::new);
  }

  @Override
  public String[] executeCommand(String command, CaseInsensitiveStringMap options) {
    SparkSession session = SparkSession.active();
    Path location = new Path(table.location());
    // As in an overwrite, a folder takes a link's place.
    String folder = MountedPath.of(location).orElseThrow().nameOnSameMount(location, Set.of()).inPactfs();
    try (Batch batch = new Batch(session.sessionState().newHadoopConf())) {
      batch.transact(List.of(folder), table.partitionColumnNames().size(), List.of(Request.mkdirs(folder)));
    } catch (Batch.UnknownOutcome error) {
      throw new UncheckedIOException("the truncation may have committed: " + error.getMessage(), error.getCause());
    }
    new Refresh(table).run();
    CommandUtils.updateTableStats(session, table);
    return new String[0];
  }

  @Override
  public String toString() {
    return table.identifier().toString();
  }
}

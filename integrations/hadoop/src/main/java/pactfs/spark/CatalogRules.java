package pactfs.spark;

import java.net.URI;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.CatalogUtils;
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation;
import org.apache.spark.sql.catalyst.catalog.SessionCatalog;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.command.CreateDataSourceTableAsSelectCommand;
import org.apache.spark.sql.execution.command.DDLUtils;
import org.apache.spark.sql.execution.command.RunnableCommand;
import org.apache.spark.sql.execution.command.SaveAsV1TableCommand;
import org.apache.spark.sql.execution.command.TruncateTableCommand;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.internal.SQLConf;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Refuses whatever needs a table's files and its catalog to change together.
 *
 * <p>The catalog is another database, and takes no part in a commit. So a table's partitions must come from its folder,
 * and its entry in the catalog must outlast any write.
 */
final class CatalogRules {
  private static final String SETTING = "spark.sql.hive.manageFilesourcePartitions=false";
  /** Spark's commands that are known to be right on a table whose partitions the catalog lacks. */
  private static final Pattern ALLOWED = Pattern.compile("(Show\\w*|Describe\\w*|RefreshTable|Analyze(Table|Column)|\\w*View\\w*|CreateTableLike"
      + "|DropTable|AlterTable(SetProperties|UnsetProperties|SerDeProperties|AddColumns|ChangeColumn\\w*|SetLocation|Rename))Command");

  private CatalogRules() {}

  static void check(LogicalPlan plan) {
    if (plan instanceof LogicalRelation read && read.catalogTable().isDefined()) {
      checkPartitions(read.catalogTable().get());
      Releases.checkIsOnlyRead(() -> isMounted(read.catalogTable().get()));
    } else if (plan instanceof HiveTableRelation read) {
      Releases.checkIsOnlyRead(() -> isMounted(read.tableMeta()));
    } else if (plan instanceof InsertIntoHadoopFsRelationCommand insert && MountedPath.of(insert.outputPath()).isPresent()) {
      Releases.checkMayChange();
      insert.catalogTable().filter(CatalogRules::hasPartitionsInCatalog).foreach(table -> { throw refusalOf(table); });
      StaticPartition.checkIsNew(insert);
    } else if (plan instanceof CreateDataSourceTableAsSelectCommand create) {
      checkPartitions(create.table());
      checkReplacesNoTable(create.table(), create.mode());
    } else if (plan.nodeName().equals("SaveAsV1TableCommand")) {
      // By name, since older releases of Spark lack the class.
      SaveAsV1TableCommand save = (SaveAsV1TableCommand) plan;
      checkReplacesNoTable(save.tableDesc(), save.mode());
    } else if (plan instanceof TruncateTableCommand truncate) {
      mountedTable(truncate.tableName()).ifPresent(table -> Releases.checkMayChange());
      mountedTable(truncate.tableName()).filter(table -> !DDLUtils.isHiveTable(table)).ifPresent(CatalogRules::checkPartitions);
    } else if (plan instanceof RunnableCommand && plan.getClass().getPackage() == RunnableCommand.class.getPackage()) {
      checkIsAllowed(plan);
    }
    CollectionConverters.asJava(plan.children()).forEach(CatalogRules::check);
  }

  /** The commands of Spark's own package name their tables so. Hive's formats keep their partitions in the catalog in any case. */
  private static void checkIsAllowed(LogicalPlan command) {
    for (Object argument : CollectionConverters.asJava(command.productIterator().toList())) {
      if (argument instanceof TableIdentifier name && !ALLOWED.matcher(command.nodeName()).matches()
          && mountedTable(name).filter(DDLUtils::isDatasourceTable).isPresent()) {
        throw new IllegalArgumentException(command.nodeName() + " is not allowed on " + name + ", which is in pactfs, so nothing is changed."
            + " Its folder is the only record of its partitions: add, move or remove theirs with `pactfs`, and then run REFRESH TABLE");
      }
    }
  }

  private static void checkPartitions(CatalogTable table) {
    if (hasPartitionsInCatalog(table) && isMounted(table)) {
      throw refusalOf(table);
    }
  }

  /** Those of an older table may lie outside its folder, so the setting alone does not make it safe to read. */
  private static boolean hasPartitionsInCatalog(CatalogTable table) {
    return table.partitionColumnNames().nonEmpty() && (table.tracksPartitionsInCatalog() || SQLConf.get().manageFilesourcePartitions());
  }

  private static IllegalArgumentException refusalOf(CatalogTable table) {
    return new IllegalArgumentException("the catalog would keep the partitions of " + table.identifier() + ", and cannot join a commit in"
        + " pactfs. Set " + SETTING + ". If the table was made without that, make another over its folder with CREATE TABLE, its columns, PARTITIONED BY and LOCATION");
  }

  /** Spark drops the old table before it writes the new one, which removes a managed table's files. */
  private static void checkReplacesNoTable(CatalogTable table, SaveMode mode) {
    TableIdentifier name = table.identifier();
    if (mode == SaveMode.Overwrite && mountedTable(name).isPresent()) {
      throw new IllegalArgumentException("saveAsTable would drop " + name + " before the new rows have committed, so nothing is changed."
          + " Use insertInto with overwrite, which replaces them in one transaction, or save under another name");
    }
  }

  /** Empty for a view too. */
  static Optional<CatalogTable> mountedTable(TableIdentifier given) {
    SessionCatalog catalog = SparkSession.active().sessionState().catalog();
    return Optional.of(catalog.qualifyIdentifier(given)).filter(catalog::tableExists)
        .map(name -> catalog.externalCatalog().getTable(name.database().get(), name.table()))
        .filter(table -> table.storage().locationUri().isDefined() && isMounted(table));
  }

  /** A new table may have no folder yet, or a path that is relative to its database's. */
  static boolean isMounted(CatalogTable table) {
    SessionCatalog catalog = SparkSession.active().sessionState().catalog();
    Option<URI> given = table.storage().locationUri();
    if (given.isDefined() && given.get().getPath() != null && given.get().getPath().startsWith("/")) {
      return MountedPath.of(new Path(CatalogUtils.makeQualifiedPath(given.get(), SparkSession.active().sessionState().newHadoopConf()))).isPresent();
    }
    return MountedPath.of(new Path(catalog.defaultTablePath(table.identifier()))).isPresent();
  }
}

package pactfs.spark;

import java.net.URI;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.CatalogUtils;
import org.apache.spark.sql.catalyst.catalog.SessionCatalog;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.command.CreateDataSourceTableAsSelectCommand;
import org.apache.spark.sql.execution.command.RepairTableCommand;
import org.apache.spark.sql.execution.command.SaveAsV1TableCommand;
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

  private CatalogRules() {}

  static void check(LogicalPlan plan) {
    if (plan instanceof LogicalRelation read && read.catalogTable().isDefined()) {
      checkPartitions(read.catalogTable().get());
    } else if (plan instanceof InsertIntoHadoopFsRelationCommand insert && MountedPath.of(insert.outputPath()).isPresent()) {
      insert.catalogTable().filter(CatalogRules::hasPartitionsInCatalog).foreach(table -> { throw refusalOf(table); });
      StaticPartition.checkIsNew(insert);
    } else if (plan instanceof CreateDataSourceTableAsSelectCommand create) {
      checkPartitions(create.table());
    } else if (plan instanceof RepairTableCommand repair && isMountedTable(repair.tableName())) {
      throw new IllegalArgumentException("this would make the catalog keep the partitions of " + repair.tableName() + ", which is in pactfs,"
          + " so nothing is changed. Its folder is their only record: REFRESH TABLE reads that again");
    } else if (plan.nodeName().equals("SaveAsV1TableCommand")) {
      // By name, since older releases of Spark lack the class.
      checkReplacesNoTable(plan);
    }
    CollectionConverters.asJava(plan.children()).forEach(CatalogRules::check);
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
  private static void checkReplacesNoTable(LogicalPlan plan) {
    SaveAsV1TableCommand save = (SaveAsV1TableCommand) plan;
    TableIdentifier name = save.tableDesc().identifier();
    if (save.mode() == SaveMode.Overwrite && isMountedTable(name)) {
      throw new IllegalArgumentException("saveAsTable would drop " + name + " before the new rows have committed, so nothing is changed."
          + " Use insertInto with overwrite, which replaces them in one transaction, or save under another name");
    }
  }

  private static boolean isMountedTable(TableIdentifier given) {
    SessionCatalog catalog = SparkSession.active().sessionState().catalog();
    TableIdentifier name = catalog.qualifyIdentifier(given);
    return catalog.tableExists(name) && isMounted(catalog.externalCatalog().getTable(name.database().get(), name.table()));
  }

  /** A new table may have no folder yet, or a path that is relative to its database's. */
  private static boolean isMounted(CatalogTable table) {
    SessionCatalog catalog = SparkSession.active().sessionState().catalog();
    Option<URI> given = table.storage().locationUri();
    if (given.isDefined() && given.get().getPath() != null && given.get().getPath().startsWith("/")) {
      return MountedPath.of(new Path(CatalogUtils.makeQualifiedPath(given.get(), SparkSession.active().sessionState().newHadoopConf()))).isPresent();
    }
    return MountedPath.of(new Path(catalog.defaultTablePath(table.identifier()))).isPresent();
  }
}

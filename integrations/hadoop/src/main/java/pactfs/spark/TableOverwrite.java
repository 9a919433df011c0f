package pactfs.spark;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.catalog.CatalogStorageFormat;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.CatalogTablePartition;
import org.apache.spark.sql.catalyst.catalog.CatalogTableType;
import org.apache.spark.sql.catalyst.catalog.SessionCatalog;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.connector.ExternalCommandRunner;
import org.apache.spark.sql.execution.command.ExternalCommandExecutor;
import org.apache.spark.sql.execution.command.RunnableCommand;
import org.apache.spark.sql.execution.command.SaveAsV1TableCommand;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;
import scala.collection.immutable.Map;
import scala.collection.immutable.Map$;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * {@code saveAsTable}, which leaves an old table alone until the new one has committed.
 *
 * <p>Spark's own drops the table first, and a catalog removes a managed table's folder as it drops it. This one writes
 * an external table of another name to the final folder, and then gives it the old one's place in the catalog.
 */
record TableOverwrite(SparkSession session, SaveAsV1TableCommand save) implements ExternalCommandRunner {
  private static final ConcurrentHashMap<TableIdentifier, Object> LOCKS = new ConcurrentHashMap<>();

  /** Empty unless the command replaces a table in pactfs. Java cannot subclass a command, so this poses as an external one. */
  static Optional<RunnableCommand> inPlaceOf(LogicalPlan plan) {
    SaveAsV1TableCommand save = (SaveAsV1TableCommand) plan;
    SparkSession session = org.apache.spark.sql.classic.SparkSession.active();
    SessionCatalog catalog = session.sessionState().catalog();
    TableIdentifier name = catalog.qualifyIdentifier(save.tableDesc().identifier());
    synchronized (lockOf(name)) {
      if (save.mode() != SaveMode.Overwrite || !catalog.tableExists(name) || folderOf(describe(catalog, name)).isEmpty()) {
        return Optional.empty();
      }
    }
    if (save.tableDesc().provider().exists("hive"::equalsIgnoreCase)) {
      throw new IllegalArgumentException("Hive's own writers would lose " + name + " if they failed; use another format, or drop it");
    }
    return Optional.of(new ExternalCommandExecutor(new TableOverwrite(session, save), "overwrite " + name, Map$.MODULE$.empty()));
  }

  @Override
  public String[] executeCommand(String description, CaseInsensitiveStringMap options) {
    TableIdentifier name = session.sessionState().catalog().qualifyIdentifier(save.tableDesc().identifier());
    synchronized (lockOf(name)) {
      overwrite(name);
    }
    return new String[0];
  }

  private void overwrite(TableIdentifier name) {
    SessionCatalog catalog = session.sessionState().catalog();
    CatalogTable wanted = save.tableDesc();
    CatalogTable old = describe(catalog, name);
    URI folder = wanted.storage().locationUri().getOrElse(() -> catalog.defaultTablePath(name));
    String unique = "pactfs_draft_" + UUID.randomUUID().toString().replace("-", "");
    TableIdentifier draftName = new TableIdentifier(unique, name.database(), name.catalog());
    Map<String, String> options = wanted.storage().properties();
    Path resolved = new Path(new Path(catalog.getDatabaseMetadata(name.database().get()).locationUri()), new Path(folder));
    boolean replacesManaged = isManaged(old) && folderOf(old).equals(MountedPath.of(resolved));
    if (isManaged(wanted)) {
      // Spark would write into an empty folder: the old table's once that is dropped, or one that it has checked.
      if (!replacesManaged) {
        catalog.validateTableLocation(copy(wanted, name, wanted.tableType(), folder, options));
      }
    }
    if (isManaged(wanted) || replacesManaged) {
      TreeMap<String, String> whole = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      whole.putAll(CollectionConverters.asJava(options));
      whole.put("partitionOverwriteMode", "static");
      options = Map.from(CollectionConverters.asScala(whole));
    }
    CatalogTable external = copy(wanted, draftName, CatalogTableType.EXTERNAL(), folder, options);
    Runnable replacing = () -> {
      new SaveAsV1TableCommand(external, save.mode(), save.query()).run(session);
      try {
        swapEntries(name, old, draftName);
      } catch (Exception error) {
        throw new IllegalStateException(
            "the job has committed its files, but the catalog's entry for " + name + " may be wrong; " + draftName + " has the new one", error);
      }
    };
    // The commit replaces a link, so its notice would not be in the old folder.
    boolean isLink = Files.isSymbolicLink(Paths.get(resolved.toUri().getPath()));
    if (folderOf(old).isPresent() && folderOf(old).equals(MountedPath.of(resolved)) && !isLink) {
      NewPartitions.holdNoticeDuring(folderOf(old).get(), session.sessionState().newHadoopConf(), replacing);
    } else {
      replacing.run();
    }
  }

  private void swapEntries(TableIdentifier name, CatalogTable old, TableIdentifier draftName) {
    SessionCatalog catalog = session.sessionState().catalog();
    CatalogTable wanted = save.tableDesc();
    CatalogTable draft = describe(catalog, draftName);
    Seq<CatalogTablePartition> partitions = draft.tracksPartitionsInCatalog() && draft.partitionColumnNames().nonEmpty()
        ? catalog.listPartitions(draftName, Option.empty()) : null;

    // Dropping a managed table removes its folder, and those of its partitions.
    if (isManaged(old) && old.tracksPartitionsInCatalog() && old.partitionColumnNames().nonEmpty()) {
      var shared = CollectionConverters.asJava(catalog.listPartitions(name, Option.empty())).stream()
          .filter(partition -> overlaps(partition.location(), draft)).map(CatalogTablePartition::spec).toList();
      if (!shared.isEmpty() && !overlaps(old.location(), draft)) {
        catalog.dropPartitions(name, CollectionConverters.asScala(shared).toSeq(), true, false, true);
      }
    }
    if (overlaps(old.location(), draft)) {
      catalog.alterTable(copy(old, name, CatalogTableType.EXTERNAL(), old.location(), old.storage().properties()));
      if (!describe(catalog, name).tableType().equals(CatalogTableType.EXTERNAL())) {
        throw new IllegalStateException("the new table is " + draftName + "; dropping " + name + " would remove its files");
      }
    }
    catalog.refreshTable(name);
    catalog.dropTable(name, true, false);
    catalog.createTable(copy(draft, name, wanted.tableType(), draft.location(), wanted.storage().properties()), false, false);
    if (partitions != null && partitions.nonEmpty()) {
      catalog.createPartitions(name, partitions, true);
    }
    catalog.dropTable(draftName, true, false);
    // Unlike the catalog's own call, this also plans cached queries anew, which have the old partitions.
    session.catalog().refreshTable(name.quotedString());
  }

  private static boolean overlaps(URI location, CatalogTable table) {
    return MountedPath.of(new Path(location)).map(MountedPath::local)
        .flatMap(one -> folderOf(table).map(MountedPath::local).filter(other -> one.startsWith(other) || other.startsWith(one)))
        .isPresent();
  }

  /** One driver's overwrites of a table take turns, since swapping its entry takes several steps. */
  private static Object lockOf(TableIdentifier name) {
    return LOCKS.computeIfAbsent(name, unused -> new Object());
  }

  private static boolean isManaged(CatalogTable table) {
    return table.tableType().equals(CatalogTableType.MANAGED());
  }

  private static Optional<MountedPath> folderOf(CatalogTable table) {
    return table.storage().locationUri().isEmpty() ? Optional.empty() : MountedPath.of(new Path(table.location()));
  }

  private static CatalogTable describe(SessionCatalog catalog, TableIdentifier name) {
    return catalog.externalCatalog().getTable(name.database().get(), name.table());
  }

  private static CatalogTable copy(
      CatalogTable table, TableIdentifier name, CatalogTableType type, URI folder, Map<String, String> options) {
    CatalogStorageFormat storage = table.withNewStorage(Option.apply(folder), table.withNewStorage$default$2(),
        table.withNewStorage$default$3(), table.withNewStorage$default$4(), table.withNewStorage$default$5(),
        options, table.withNewStorage$default$7()).storage();
    return table.copy(name, type, storage, table.copy$default$4(), table.copy$default$5(), table.copy$default$6(),
        table.copy$default$7(), table.copy$default$8(), table.copy$default$9(), table.copy$default$10(),
        table.copy$default$11(), table.copy$default$12(), table.copy$default$13(), table.copy$default$14(),
        table.copy$default$15(), table.copy$default$16(), table.copy$default$17(), table.copy$default$18(),
        table.copy$default$19(), table.copy$default$20(), table.copy$default$21(), table.copy$default$22());
  }
}

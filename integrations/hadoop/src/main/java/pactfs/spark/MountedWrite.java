package pactfs.spark;

import java.util.List;
import java.util.Optional;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.CommandUtils;
import org.apache.spark.sql.execution.command.CreateDataSourceTableAsSelectCommand;
import org.apache.spark.sql.execution.command.DataWritingCommandExec;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import scala.PartialFunction;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/**
 * A node above each command that writes to a mount, which tells a failure after the commit from one before it.
 *
 * <p>After its commit a command lists its table again, which fails if somebody removes a partition just then. Whoever
 * took that for a failed write would repeat it, and store its rows twice. Such a command gives no rows.
 */
public final class MountedWrite extends SparkPlan {
  private static final int REFRESHES_MAX = 10;
  private static final ThreadLocal<MountedWrite> RUNNING = new ThreadLocal<>();
  private static final ThreadLocal<Long> COMMITS = ThreadLocal.withInitial(() -> 0L);

  private final SparkPlan command;

  public MountedWrite(SparkPlan command) {
    this.command = command;
  }

  static SparkPlan aboveEachIn(SparkPlan plan) {
    return plan.transformUp(PartialFunction.<SparkPlan, SparkPlan>fromFunction(node -> {
      boolean writes = insertOf(node).flatMap(it -> MountedPath.of(it.outputPath())).isPresent()
          || tableSavedBy(node).filter(CatalogRules::isMounted).isPresent();
      return writes ? new MountedWrite(node) : node;
    }));
  }

  /** The insert that this thread is running. */
  static Optional<InsertIntoHadoopFsRelationCommand> runningInsert() {
    return Optional.ofNullable(RUNNING.get()).flatMap(write -> insertOf(write.command));
  }

  static void noteCommit() {
    COMMITS.set(COMMITS.get() + 1);
  }

  private static Optional<InsertIntoHadoopFsRelationCommand> insertOf(SparkPlan node) {
    return Optional.ofNullable(node instanceof DataWritingCommandExec it && it.cmd() instanceof InsertIntoHadoopFsRelationCommand insert ? insert : null);
  }

  /** {@code saveAsTable} appends by this command too, which runs an insert and then lists the table. */
  private static Optional<CatalogTable> tableSavedBy(SparkPlan node) {
    return Optional.ofNullable(node instanceof ExecutedCommandExec it && it.cmd() instanceof CreateDataSourceTableAsSelectCommand save ? save.table() : null);
  }

  @Override
  public InternalRow[] executeCollect() {
    MountedWrite outer = RUNNING.get();
    long commits = COMMITS.get();
    boolean makesTable = tableSavedBy(command).filter(table -> !session().sessionState().catalog().tableExists(table.identifier())).isPresent();
    RUNNING.set(this);
    try {
      return command.executeCollect();
    } catch (Exception failure) {
      if (COMMITS.get() == commits) {
        throw failure;
      } else if (makesTable) {
        throw committed("the catalog may lack their table, which CREATE TABLE with its LOCATION adds", failure);
      }
      refresh(failure);
      return new InternalRow[0];
    } finally {
      RUNNING.set(outer);
    }
  }

  /** Does again what the command does after its commit. */
  private void refresh(Exception failure) {
    for (int tries = 0; tries < REFRESHES_MAX; tries++) {
      try {
        insertOf(command).ifPresent(insert -> {
          CollectionConverters.asJava(insert.fileIndex().toList()).forEach(index -> index.refresh());
          session().sharedState().cacheManager().recacheByPath(session(), insert.outputPath().toString());
          CollectionConverters.asJava(insert.catalogTable().toList()).forEach(table -> CommandUtils.updateTableStats(session(), table));
        });
        tableSavedBy(command).ifPresent(table -> {
          CatalogRules.mountedTable(table.identifier()).map(Refresh::new).ifPresent(Refresh::run);
          CommandUtils.updateTableStats(session(), table);
        });
        return;
      } catch (Exception again) {
        log().debug("cannot list the table after its commit", again);
      }
    }
    insertOf(command).ifPresent(insert -> CollectionConverters.asJava(insert.catalogTable().toList())
        .forEach(table -> session().sessionState().catalog().refreshTable(table.identifier())));
    throw committed("Spark may not show them until REFRESH TABLE", failure);
  }

  private static IllegalStateException committed(String remainder, Exception failure) {
    return new IllegalStateException("the rows have been committed, so do not write them again. But " + remainder + ": " + failure.getMessage(), failure);
  }

  @Override
  public RDD<InternalRow> doExecute() {
    executeCollect();
    return sparkContext().emptyRDD(ClassTag.apply(InternalRow.class));
  }

  @Override
  public Seq<Attribute> output() {
    return command.output();
  }

  @Override
  public Seq<SparkPlan> children() {
    return CollectionConverters.asScala(List.of(command)).toSeq();
  }

  @Override
  public SparkPlan withNewChildrenInternal(IndexedSeq<SparkPlan> children) {
    return new MountedWrite(children.head());
  }

  @Override
  public int productArity() {
    return 1;
  }

  @Override
  public Object productElement(int index) {
    return command;
  }

  @Override
  public boolean canEqual(Object other) {
    return other instanceof MountedWrite;
  }
}

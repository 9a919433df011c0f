package pactfs.spark;

import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.apache.commons.collections4.map.AbstractReferenceMap.ReferenceStrength;
import org.apache.commons.collections4.map.ReferenceIdentityMap;
import org.apache.spark.sql.catalyst.QueryPlanningTracker;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReturnAnswer;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import scala.PartialFunction;

/**
 * Gives all scans of one table in one query the same files.
 *
 * <p>Spark may make an index of files each time that a statement names a table or a path, so those are made one. And an
 * insert refreshes an index while queries use it, so each query scans a copy. A DataFrame that a query is built from keeps
 * its own index, since it stands for the moment at which it was made.
 */
final class SharedListings {
  /** Spark plans subqueries and views apart from their query, but with its tracker. The values must not lead back to that. */
  private static final Map<QueryPlanningTracker, SharedListings> QUERIES =
      Collections.synchronizedMap(new ReferenceIdentityMap<>(ReferenceStrength.WEAK, ReferenceStrength.HARD));

  private final Set<FileIndex> ofDataFrames = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<List<Object>, HadoopFsRelation> named = new HashMap<>();
  private final Map<FileIndex, FrozenIndex> frozen = new IdentityHashMap<>();

  static SharedListings ofThisQuery() {
    var tracker = QueryPlanningTracker.get();
    return tracker.isEmpty() ? new SharedListings() : QUERIES.computeIfAbsent(tracker.get(), it -> new SharedListings());
  }

  /** Before names are resolved, a plan has no other scans than those. */
  LogicalPlan noteDataFrames(LogicalPlan plan) {
    return changeScans(plan, (scan, files) -> {
      ofDataFrames.add(files.location());
      return scan;
    });
  }

  LogicalPlan shareIndexes(LogicalPlan plan) {
    change(plan, node -> node instanceof View view && view.isTempViewStoringAnalyzedPlan() ? noteDataFrames(view) : node);
    LogicalPlan marked = changeScans(plan, (scan, files) -> {
      if (ofDataFrames.contains(files.location())) {
        return scan;
      }
      List<Object> name = List.of(scan.catalogTable().map(it -> it.identifier()), files.location(), files.options(), files.fileFormat().getClass());
      HadoopFsRelation first = named.computeIfAbsent(name, it -> files);
      if (!first.schema().equals(files.schema())) {
        throw new IllegalStateException(files.location().rootPaths().head() + " changed its columns while it was being listed; read it again");
      }
      // Spark keeps the old node if the new one equals it, as any index of the same folder does. So this takes two passes.
      return first == files ? scan : new ReturnAnswer(with(scan, first));
    });
    return marked == plan ? plan : change(marked, node -> node instanceof ReturnAnswer mark ? mark.child() : node);
  }

  /** For an optimized plan. Spark's cache has been looked up by then, and keeps the index that can be refreshed. */
  LogicalPlan freezeIndexes(LogicalPlan plan) {
    return changeScans(plan, (scan, files) -> with(scan, files.copy(frozen.computeIfAbsent(files.location(), it -> new FrozenIndex(files)),
        files.partitionSchema(), files.dataSchema(), files.bucketSpec(), files.fileFormat(), files.options(), files.sparkSession())));
  }

  private static LogicalPlan changeScans(LogicalPlan plan, BiFunction<LogicalRelation, HadoopFsRelation, LogicalPlan> change) {
    return change(plan, node -> node instanceof LogicalRelation scan && !scan.isStreaming() && scan.relation() instanceof HadoopFsRelation files
        && files.location() instanceof InMemoryFileIndex index && Listings.isOfPactfs(index) ? change.apply(scan, files) : node);
  }

  private static LogicalPlan change(LogicalPlan plan, UnaryOperator<LogicalPlan> change) {
    return plan.transformUpWithSubqueries(PartialFunction.<LogicalPlan, LogicalPlan>fromFunction(change::apply));
  }

  private static LogicalPlan with(LogicalRelation scan, HadoopFsRelation files) {
    return scan.copy(files, scan.output(), scan.catalogTable(), scan.isStreaming(), scan.stream());
  }
}

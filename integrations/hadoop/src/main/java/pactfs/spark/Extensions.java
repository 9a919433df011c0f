package pactfs.spark;

import java.util.List;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReturnAnswer;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/** Brings {@link Listings} and {@link TableOverwrite} into each session. Spark finds it in the jar's list of services. */
public final class Extensions implements SparkSessionExtensionsProvider {
  private static final SparkStrategy STRATEGY = new SparkStrategy() {
    @Override
    public Seq<SparkPlan> apply(LogicalPlan plan) {
      List<SparkPlan> planned = List.of();
      if (plan instanceof ReturnAnswer) {
        LogicalPlan listed = Listings.listCatalogTables(plan);
        Listings.settle(listed);
        planned = listed == plan ? planned : List.of(planLater(listed));
      } else if (plan.nodeName().equals("SaveAsV1TableCommand")) {
        // By name, since older releases of Spark lack the class.
        planned = TableOverwrite.inPlaceOf(plan).<SparkPlan>map(ExecutedCommandExec::new).stream().toList();
      }
      return CollectionConverters.asScala(planned).toSeq();
    }
  };

  private static final Rule<LogicalPlan> GUARD = new Rule<>() {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
      return Listings.guardCatalogTables(plan);
    }
  };

  @Override
  public BoxedUnit apply(SparkSessionExtensions extensions) {
    extensions.injectPreCBORule(session -> GUARD);
    extensions.injectPlannerStrategy(session -> STRATEGY);
    // So that a DataFrame has the files of the moment when it was made, and not those of its first query.
    extensions.injectCheckRule(session -> plan -> {
      Listings.settle(plan);
      return BoxedUnit.UNIT;
    });
    return BoxedUnit.UNIT;
  }

  /** For a session that did not find the list of services, as when these classes are packed into another jar. */
  static synchronized void ensureIn(SparkSession session) {
    if (!session.sessionState().planner().strategies().contains(STRATEGY)) {
      session.experimental().extraStrategies_$eq(session.experimental().extraStrategies().toList().$colon$colon(STRATEGY));
    }
  }
}

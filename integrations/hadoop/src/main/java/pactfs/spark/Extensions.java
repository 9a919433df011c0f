package pactfs.spark;

import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReturnAnswer;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.ExternalCommandRunner;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import org.apache.spark.sql.execution.command.ExternalCommandExecutor;
import org.apache.spark.sql.execution.command.RefreshTableCommand;
import org.apache.spark.sql.execution.command.TruncateTableCommand;
import scala.collection.immutable.Map$;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/** Brings our checks, listings and commands into each session. Spark finds it in the jar's list of services. */
public final class Extensions implements SparkSessionExtensionsProvider {
  private static final SparkStrategy STRATEGY = new SparkStrategy() {
    @Override
    public Seq<SparkPlan> apply(LogicalPlan plan) {
      if (plan instanceof ReturnAnswer) {
        CatalogRules.check(plan);
        Listings.settle(plan);
      }
      Optional<SparkPlan> ours = runnerOf(plan).map(it -> new ExecutedCommandExec(new ExternalCommandExecutor(it, plan.nodeName(), Map$.MODULE$.empty())));
      return CollectionConverters.asScala(ours.stream().toList()).toSeq();
    }
  };

  /** Spark applies such a rule to every physical plan, whether or not its execution is adaptive. */
  private static final ColumnarRule CHECKED_PLANS = new ColumnarRule() {
    @Override
    public Rule<SparkPlan> preColumnarTransitions() {
      return rule(ListedFiles::checkedIn);
    }

    @Override
    public Rule<SparkPlan> postColumnarTransitions() {
      return rule(MountedWrite::aboveEachIn);
    }
  };

  @Override
  public BoxedUnit apply(SparkSessionExtensions extensions) {
    extensions.injectColumnar(session -> CHECKED_PLANS);
    extensions.injectPlannerStrategy(session -> STRATEGY);
    extensions.injectHintResolutionRule(session -> rule((LogicalPlan plan) -> SharedListings.ofThisQuery().noteDataFrames(plan)));
    extensions.injectPostHocResolutionRule(session -> rule((LogicalPlan plan) -> SharedListings.ofThisQuery().shareIndexes(plan)));
    extensions.injectPreCBORule(session -> rule((LogicalPlan plan) -> SharedListings.ofThisQuery().freezeIndexes(plan)));
    // So that a DataFrame has the files of the moment when it was made, and not those of its first query.
    extensions.injectCheckRule(session -> plan -> {
      CatalogRules.check(plan);
      Listings.settle(plan);
      return BoxedUnit.UNIT;
    });
    return BoxedUnit.UNIT;
  }

  /** What takes the place of one of Spark's commands. */
  private static Optional<? extends ExternalCommandRunner> runnerOf(LogicalPlan plan) {
    if (plan instanceof RefreshTableCommand refresh && !SparkSession.active().sessionState().catalog().isTempView(refresh.tableIdent())) {
      return CatalogRules.mountedTable(refresh.tableIdent()).map(Refresh::new);
    }
    return plan instanceof TruncateTableCommand truncate ? Truncation.of(truncate) : Optional.empty();
  }

  private static <T extends TreeNode<?>> Rule<T> rule(UnaryOperator<T> change) {
    return new Rule<>() {
      @Override
      public T apply(T plan) {
        return change.apply(plan);
      }
    };
  }

  /** For a session that did not find the list of services, as when these classes are packed into another jar. */
  static synchronized void ensureIn(SparkSession session) {
    if (!session.sessionState().planner().strategies().contains(STRATEGY)) {
      session.experimental().extraStrategies_$eq(session.experimental().extraStrategies().toList().$colon$colon(STRATEGY));
    }
  }
}

package pactfs.spark;

import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The releases of Spark that may change a table on a mount. The jar's guards go by Spark's internal classes, so in any other release
 * one may be passed by: 4.0 drops a table that it is to overwrite, and then cannot call our commit protocol.
 *
 * <p>This class uses nothing that a release lacks.
 */
final class Releases {
  private static final List<String> ALLOWED = List.of("4.1", "4.2", "4.3");
  private static final String RUNNING = org.apache.spark.package$.MODULE$.SPARK_VERSION();

  private Releases() {}

  /** For a table that is being looked up. 4.0's {@code saveAsTable} does that, and then drops it by no command that we could see. */
  static void checkIsOnlyRead(BooleanSupplier isMounted) {
    if (!isAllowed() && StackWalker.getInstance().walk(frames -> frames.anyMatch(it -> it.getMethodName().equals("saveAsTable")))
        && isMounted.getAsBoolean()) {
      checkMayChange();
    }
  }

  private static boolean isAllowed() {
    return ALLOWED.stream().anyMatch(series -> RUNNING.startsWith(series + "."));
  }

  static void checkMayChange() {
    if (!isAllowed()) {
      throw new IllegalStateException("this jar cannot keep tables in pactfs whole with Spark " + RUNNING + ", so nothing is changed."
          + " Use one of Spark " + String.join(", ", ALLOWED));
    }
  }
}

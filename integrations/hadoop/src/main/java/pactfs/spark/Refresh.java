package pactfs.spark;

import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.ExternalCommandRunner;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** {@code REFRESH TABLE}. Spark's own fills a cached table again from the old listing, if the session has made a newer one. */
record Refresh(CatalogTable table) implements ExternalCommandRunner {
  void run() {
    SparkSession session = SparkSession.active();
    session.sharedState().cacheManager().recacheByPath(session, new Path(table.location()).toString());
    session.catalog().refreshTable(table.identifier().quotedString());
  }

  @Override
  public String[] executeCommand(String command, CaseInsensitiveStringMap options) {
    run();
    return new String[0];
  }

  @Override
  public String toString() {
    return table.identifier().toString();
  }
}

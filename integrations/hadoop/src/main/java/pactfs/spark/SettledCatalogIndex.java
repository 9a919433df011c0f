package pactfs.spark;

import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.CatalogFileIndex;
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex;
import scala.collection.immutable.Seq;

/** A catalog's index that gives the files of one moment, whichever of its partitions a query asks for. */
final class SettledCatalogIndex extends CatalogFileIndex {
  private final CatalogFileIndex catalog;

  SettledCatalogIndex(SparkSession session, CatalogFileIndex catalog) {
    super(session, catalog.table(), catalog.sizeInBytes());
    this.catalog = catalog;
  }

  /** The catalog is asked again after the files have been listed, since a commit may have come in between. */
  @Override
  public InMemoryFileIndex filterPartitions(Seq<Expression> filters) {
    InMemoryFileIndex index = catalog.filterPartitions(filters);
    for (int tries = 0; tries < Listings.TRIES_MAX; tries++) {
      Listings.settle(index);
      MountedPath.of(rootPaths().head()).ifPresent(NewPartitions::await);
      InMemoryFileIndex again = catalog.filterPartitions(filters);
      if (again.rootPaths().toSet().equals(index.rootPaths().toSet())) {
        return index;
      }
      index = again;
    }
    throw new IllegalStateException(rootPaths().head() + " changed during each of " + Listings.TRIES_MAX + " listings; read it again");
  }

  @Override
  public void refresh() {
    catalog.refresh();
  }
}

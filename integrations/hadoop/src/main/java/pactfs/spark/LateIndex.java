package pactfs.spark;

import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.execution.CacheManager;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.PartitionDirectory;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;

/**
 * Lazy evaluation of a cached query's listing. This is no catalog's index to Spark, so nothing lists it until it runs.
 *
 * <p>A writer plans each cached query of its table anew after its commit, where it must neither wait nor fail. The
 * query is out of the cache meanwhile, so a listing made then would miss other writers' commits for good.
 */
record LateIndex(SettledCatalogIndex catalog) implements FileIndex {
  /** Spark tells a rule nothing of what its plan is for. */
  static boolean isPlanningForCache() {
    return StackWalker.getInstance().walk(calls -> calls.anyMatch(it -> it.getClassName().equals(CacheManager.class.getName())));
  }

  @Override
  public Seq<PartitionDirectory> listFiles(Seq<Expression> partitionFilters, Seq<Expression> dataFilters) {
    // A writer that did not find the query in the cache has not cleared the listings that its index remembers.
    catalog.refresh();
    return catalog.listFiles(partitionFilters, dataFilters);
  }

  @Override
  public Seq<Path> rootPaths() {
    return catalog.rootPaths();
  }

  @Override
  public String[] inputFiles() {
    return catalog.inputFiles();
  }

  @Override
  public void refresh() {
    catalog.refresh();
  }

  @Override
  public long sizeInBytes() {
    return catalog.sizeInBytes();
  }

  @Override
  public StructType partitionSchema() {
    return catalog.partitionSchema();
  }
}

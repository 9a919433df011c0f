package pactfs.spark;

import java.util.stream.Collectors;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex;
import org.apache.spark.sql.execution.datasources.NoopCache$;
import org.apache.spark.sql.execution.datasources.PartitionSpec;
import org.apache.spark.sql.execution.datasources.PartitioningAwareFileIndex;
import scala.Option;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;
import scala.collection.mutable.LinkedHashMap;
import scala.jdk.javaapi.CollectionConverters;

/** One confirmed listing of a table. It takes only the files from Spark's index, whose fields another thread may be refreshing one by one. */
final class FrozenIndex extends PartitioningAwareFileIndex {
  private final Seq<Path> roots;
  private final LinkedHashMap<Path, FileStatus> files;
  private final Map<Path, FileStatus[]> folders;
  private final PartitionSpec partitions;

  FrozenIndex(HadoopFsRelation table) {
    super(table.sparkSession(), table.options(), Option.apply(table.partitionSchema()), NoopCache$.MODULE$);
    roots = table.location().rootPaths();
    files = Listings.settle((InMemoryFileIndex) table.location());
    folders = Map.from(CollectionConverters.asScala(CollectionConverters.asJava(files).values().stream().collect(Collectors.groupingBy(
        (FileStatus file) -> file.getPath().getParent(), Collectors.collectingAndThen(Collectors.toList(), it -> it.toArray(FileStatus[]::new))))));
    partitions = inferPartitioning();
  }

  @Override
  public Seq<Path> rootPaths() {
    return roots;
  }

  @Override
  public LinkedHashMap<Path, FileStatus> leafFiles() {
    return files;
  }

  @Override
  public Map<Path, FileStatus[]> leafDirToChildrenFiles() {
    return folders;
  }

  @Override
  public PartitionSpec partitionSpec() {
    return partitions;
  }

  @Override
  public void refresh() {}

  /** Spark computes equal parts of a plan only once. */
  @Override
  public boolean equals(Object other) {
    return other instanceof FrozenIndex it && roots.equals(it.roots) && (files == it.files || files.equals(it.files));
  }

  @Override
  public int hashCode() {
    return roots.hashCode();
  }
}

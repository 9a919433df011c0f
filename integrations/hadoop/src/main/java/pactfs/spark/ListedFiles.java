package pactfs.spark;

import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import org.apache.commons.lang3.ClassUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.FileFormat;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec;
import org.apache.spark.sql.execution.datasources.v2.FileScan;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.apache.spark.util.TaskCompletionListener;
import scala.Function1;
import scala.PartialFunction;
import scala.Tuple2;
import scala.collection.Iterator;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Fails a task that has read a file whose size or time is not the listed one.
 *
 * <p>Spark splits a file by the size in its listing, which a table keeps, and each task opens it by its path alone. So a
 * file that has been replaced under its own name would be cut short, or read partly in each version. Only a format's reader
 * is told what the listing said, so each scan of pactfs gets a format that wraps that reader.
 */
final class ListedFiles {
  private static final String MARK = "pactfs.checked";

  private ListedFiles() {}

  /** For a physical plan, since the optimizer tells formats apart by their classes. */
  static SparkPlan checkedIn(SparkPlan plan) {
    return plan.transformUp(PartialFunction.<SparkPlan, SparkPlan>fromFunction(node -> {
      if (node instanceof BatchScanExec batch && batch.scan() instanceof FileScan files && !Proxy.isProxyClass(files.getClass())
          && Listings.isMounted(files.fileIndex())) {
        return with(batch, files, proxyOf(files, new CheckedScan(files)));
      }
      if (!(node instanceof FileSourceScanExec scan) || scan.relation().options().contains(MARK) || !Listings.isMounted(scan.relation().location())) {
        return node;
      }
      HadoopFsRelation files = scan.relation();
      // Spark keeps the old node if the new one equals it.
      @SuppressWarnings("unchecked")
      Map<String, String> marked = files.options().$plus(Tuple2.apply(MARK, "true"));
      HadoopFsRelation checked = files.copy(files.location(), files.partitionSchema(), files.dataSchema(), files.bucketSpec(),
          checking(files.fileFormat()), marked, files.sparkSession());
      return with(scan, files, checked);
    }));
  }

  private static SparkPlan with(SparkPlan scan, Object old, Object checked) {
    return scan.makeCopy(CollectionConverters.asJava(scan.productIterator().toList()).stream().map(it -> it == old ? checked : it).toArray());
  }

  private static Object proxyOf(Object original, InvocationHandler handler) {
    Class<?>[] traits = ClassUtils.getAllInterfaces(original.getClass()).toArray(Class<?>[]::new);
    return Proxy.newProxyInstance(original.getClass().getClassLoader(), traits, handler);
  }

  private static Object pass(InvocationHandler handler, Object original, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("equals")) {
      return arguments[0] != null && Proxy.isProxyClass(arguments[0].getClass()) && handler.equals(Proxy.getInvocationHandler(arguments[0]));
    }
    try {
      return method.invoke(original, arguments);
    } catch (InvocationTargetException error) {
      throw error.getCause();
    }
  }

  private static FileFormat checking(FileFormat format) {
    // A scan must still know Parquet by its class. Another library's subclass of that is left alone.
    if (format instanceof ParquetFileFormat) {
      return format.getClass() == ParquetFileFormat.class ? new CheckedParquet() : format;
    }
    return (FileFormat) proxyOf(format, new CheckedFormat(format));
  }

  private static final class CheckedParquet extends ParquetFileFormat {
    @Override
    public Function1<PartitionedFile, Iterator<InternalRow>> buildReaderWithPartitionValues(SparkSession session, StructType data,
        StructType partitions, StructType required, Seq<Filter> filters, Map<String, String> options, Configuration settings) {
      return new CheckedReader(super.buildReaderWithPartitionValues(session, data, partitions, required, filters, options, settings));
    }
  }

  private record CheckedFormat(FileFormat format) implements InvocationHandler, Serializable {
    @Override
    @SuppressWarnings("unchecked")
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      Object result = pass(this, format, method, arguments);
      boolean isReader = method.getName().equals("buildReaderWithPartitionValues");
      return isReader ? new CheckedReader((Function1<PartitionedFile, Iterator<InternalRow>>) result) : result;
    }
  }

  /** For a source that is not on {@code spark.sql.sources.useV1SourceList}. Such a scan is its own batch. */
  private record CheckedScan(FileScan scan) implements InvocationHandler {
    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      Object result = pass(this, scan, method, arguments);
      return result instanceof PartitionReaderFactory readers ? new CheckedReaders(readers) : result == scan ? proxy : result;
    }
  }

  private record CheckedReaders(PartitionReaderFactory readers) implements PartitionReaderFactory {
    @Override
    public PartitionReader<InternalRow> createReader(InputPartition part) {
      List.of(((FilePartition) part).files()).forEach(ListedFiles::checkAtEndOfTask);
      return readers.createReader(part);
    }

    @Override
    public PartitionReader<ColumnarBatch> createColumnarReader(InputPartition part) {
      List.of(((FilePartition) part).files()).forEach(ListedFiles::checkAtEndOfTask);
      return readers.createColumnarReader(part);
    }

    @Override
    public boolean supportColumnarReads(InputPartition part) {
      return readers.supportColumnarReads(part);
    }
  }

  private record CheckedReader(Function1<PartitionedFile, Iterator<InternalRow>> reader)
      implements Function1<PartitionedFile, Iterator<InternalRow>>, Serializable {
    @Override
    public Iterator<InternalRow> apply(PartitionedFile file) {
      checkAtEndOfTask(file);
      return reader.apply(file);
    }
  }

  /** So that the file cannot be replaced between the look and the reading. */
  private static void checkAtEndOfTask(PartitionedFile file) {
    if ("file".equals(file.pathUri().getScheme())) {
      TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> checkIsAsListed(file));
    }
  }

  private static void checkIsAsListed(PartitionedFile listed) {
    Path path = Path.of(listed.pathUri().getPath());
    try {
      BasicFileAttributes now = Files.readAttributes(path, BasicFileAttributes.class);
      if (now.size() != listed.fileSize() || now.lastModifiedTime().toMillis() != listed.modificationTime()) {
        throw new IllegalStateException(path + " has changed since it was listed; run REFRESH TABLE, or read its folder again");
      }
    } catch (NoSuchFileException removed) {
      // Had it gone before it was opened, Spark would have said so.
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}

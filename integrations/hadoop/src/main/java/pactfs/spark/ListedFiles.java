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
import org.apache.commons.lang3.ClassUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.FileFormat;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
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
      if (!(node instanceof FileSourceScanExec scan) || scan.relation().options().contains(MARK) || !Listings.isMounted(scan.relation().location())) {
        return node;
      }
      HadoopFsRelation files = scan.relation();
      // Spark keeps the old node if the new one equals it.
      @SuppressWarnings("unchecked")
      Map<String, String> marked = files.options().$plus(Tuple2.apply(MARK, "true"));
      HadoopFsRelation checked = files.copy(files.location(), files.partitionSchema(), files.dataSchema(), files.bucketSpec(),
          checking(files.fileFormat()), marked, files.sparkSession());
      return scan.makeCopy(CollectionConverters.asJava(scan.productIterator().toList()).stream().map(it -> it == files ? checked : it).toArray());
    }));
  }

  private static FileFormat checking(FileFormat format) {
    // A scan must still know Parquet by its class. Another library's subclass of that is left alone.
    if (format instanceof ParquetFileFormat) {
      return format.getClass() == ParquetFileFormat.class ? new CheckedParquet() : format;
    }
    Class<?>[] traits = ClassUtils.getAllInterfaces(format.getClass()).toArray(Class<?>[]::new);
    return (FileFormat) Proxy.newProxyInstance(format.getClass().getClassLoader(), traits, new CheckedFormat(format));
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
      if (method.getName().equals("equals")) {
        return arguments[0] != null && Proxy.isProxyClass(arguments[0].getClass()) && equals(Proxy.getInvocationHandler(arguments[0]));
      }
      try {
        Object result = method.invoke(format, arguments);
        boolean isReader = method.getName().equals("buildReaderWithPartitionValues");
        return isReader ? new CheckedReader((Function1<PartitionedFile, Iterator<InternalRow>>) result) : result;
      } catch (InvocationTargetException error) {
        throw error.getCause();
      }
    }
  }

  /** It looks when the task ends, so that the file cannot be replaced between the look and the reading. */
  private record CheckedReader(Function1<PartitionedFile, Iterator<InternalRow>> reader)
      implements Function1<PartitionedFile, Iterator<InternalRow>>, Serializable {
    @Override
    public Iterator<InternalRow> apply(PartitionedFile file) {
      if ("file".equals(file.pathUri().getScheme())) {
        TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> checkIsAsListed(file));
      }
      return reader.apply(file);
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

package pactfs.spark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils;
import org.apache.spark.sql.execution.datasources.PartitioningUtils;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.StructType;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Finds the folders that readers take for a partition.
 *
 * <p>Spark knows a partition by the one name that it would give its folder. But pyarrow writes {@code tissue=bone%20marrow}
 * for Spark's {@code tissue=bone marrow}, and others write {@code Month=07} for {@code month=7}.
 */
final class PartitionFolders {
  private final MountedPath table;
  private final Map<String, DataType> types = new HashMap<>();
  private final Map<String, Map<List<Object>, List<String>>> listings = new HashMap<>();

  /** Without the {@code columns} of a catalog's table, values are compared as text: {@code 007} may not mean 7. */
  PartitionFolders(MountedPath table, Optional<StructType> columns) {
    this.table = table;
    columns.ifPresent(all -> CollectionConverters.asJava(all).forEach(it -> types.put(folded(it.name()), it.dataType())));
  }

  /** Those that exist, as paths below the table. {@code partition} is such a path too, and may name only the first columns. */
  List<String> of(String partition) {
    List<String> found = List.of("");
    for (String name : partition.split("/")) {
      found = found.stream().flatMap(folder -> listings.computeIfAbsent(folder, this::list).getOrDefault(meaningOf(name), List.of())
          .stream().map(twin -> folder + "/" + twin)).toList();
    }
    return found;
  }

  private Map<List<Object>, List<String>> list(String folder) {
    try (Stream<java.nio.file.Path> names = Files.list(table.resolve(folder).local())) {
      return names.map(it -> it.getFileName().toString()).filter(name -> name.contains("=")).collect(Collectors.groupingBy(this::meaningOf));
    } catch (NoSuchFileException | NotDirectoryException none) {
      return Map.of();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private List<Object> meaningOf(String name) {
    String[] parts = name.split("=", 2);
    String column = folded(ExternalCatalogUtils.unescapePathName(parts[0]));
    Object value;
    try {
      ZoneId zone = ZoneId.of(SQLConf.get().sessionLocalTimeZone(), ZoneId.SHORT_IDS);
      value = PartitioningUtils.castPartValueToDesiredType(types.getOrDefault(column, DataTypes.StringType), parts[1], zone);
    } catch (RuntimeException notOfThatType) {
      return List.of(name);
    }
    BigDecimal exact = value instanceof Decimal decimal ? decimal.toJavaBigDecimal().stripTrailingZeros() : null;
    return List.of(column, Optional.ofNullable(value instanceof byte[] ? parts[1] : exact == null ? value : exact));
  }

  private static String folded(String column) {
    return SQLConf.get().caseSensitiveAnalysis() ? column : column.toLowerCase(Locale.ROOT);
  }
}

package pactfs.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a folder passes on to the files that are made or copied in it. A file that is renamed there keeps its own. */
record Inheritance(String group, JsonNode copies, JsonNode coding) {
  private static final int SET_GROUP_ID = 02000;

  /** Those of {@code folders} that will pass on just what {@code staging} does, once {@code removed} have gone. */
  static Set<String> sameAs(MountedPath staging, Collection<String> folders, Set<String> removed, Batch batch) {
    Stream<String> asked = Stream.concat(Stream.of(staging.inPactfs()), folders.stream().flatMap(Inheritance::upwards));
    Map<String, JsonNode> stats = batch.statEach(asked.distinct().toList());
    Optional<Inheritance> staged = of(stats.get(staging.inPactfs()));
    return folders.stream().filter(folder -> {
      // A folder that the commit makes takes after the nearest one that stays.
      Optional<JsonNode> nearest = upwards(folder).filter(path -> upwards(path).noneMatch(removed::contains))
          .map(stats::get).filter(stat -> !stat.path("error").asText().equals("not_found")).findFirst();
      return staged.isPresent() && nearest.flatMap(Inheritance::of).equals(staged);
    }).collect(Collectors.toSet());
  }

  private static Stream<String> upwards(String path) {
    return Stream.iterate(Path.of(path), Objects::nonNull, Path::getParent).map(Path::toString);
  }

  private static Optional<Inheritance> of(JsonNode stat) {
    String group = (stat.path("mode").asInt() & SET_GROUP_ID) == 0 ? null : stat.path("group").asText();
    return Optional.of(new Inheritance(group, stat.path("copies"), stat.path("coding"))).filter(it -> stat.path("ok").asBoolean());
  }
}

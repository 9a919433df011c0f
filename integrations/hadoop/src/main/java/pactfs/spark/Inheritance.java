package pactfs.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What a folder passes on to the files that are made or copied in it. A file that is renamed there keeps its own. */
record Inheritance(String group, JsonNode copies, JsonNode coding) {
  private static final int SET_GROUP_ID = 02000;

  /**
   * Those of {@code folders} that may pass on something other than {@code staging} does, once {@code removed} have gone.
   * Each comes with the folder that it takes after: itself, or the nearest one that stays if the commit makes it.
   */
  static Map<String, String> unlike(MountedPath staging, Collection<String> folders, Set<String> removed, Batch batch) {
    Stream<String> asked = Stream.concat(Stream.of(staging.inPactfs()), folders.stream().flatMap(Inheritance::upwards));
    Map<String, JsonNode> stats = batch.statEach(asked.distinct().toList());
    Optional<Inheritance> staged = of(stats.get(staging.inPactfs()));
    Map<String, String> models = new HashMap<>();
    for (String folder : folders) {
      String nearest = upwards(folder).filter(path -> upwards(path).noneMatch(removed::contains))
          .filter(path -> !stats.get(path).path("error").asText().equals("not_found")).findFirst().orElse("/");
      if (staged.isEmpty() || !of(stats.get(nearest)).equals(staged)) {
        models.put(folder, nearest);
      }
    }
    return models;
  }

  static Stream<String> upwards(String path) {
    return Stream.iterate(Path.of(path), Objects::nonNull, Path::getParent).map(Path::toString);
  }

  private static Optional<Inheritance> of(JsonNode stat) {
    String group = (stat.path("mode").asInt() & SET_GROUP_ID) == 0 ? null : stat.path("group").asText();
    return Optional.of(new Inheritance(group, stat.path("copies"), stat.path("coding"))).filter(it -> stat.path("ok").asBoolean());
  }
}

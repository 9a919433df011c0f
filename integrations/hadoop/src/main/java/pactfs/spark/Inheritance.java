package pactfs.spark;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What a folder passes on to the files that are made or copied in it. A file that is renamed there keeps its own. */
record Inheritance(String group, JsonNode copies, JsonNode coding, String defaultAcl) {
  private static final int SET_GROUP_ID = 02000;

  /** A folder that others take after, and whether its default ACL is other than the staging folder's. */
  record Model(String folder, Optional<String> otherDefaultAcl) {}

  /**
   * Those of {@code folders} that may pass on something other than {@code staging} does, once what is overwritten has gone.
   * Each comes with the folder that it takes after: itself, or the nearest one that stays if the commit makes it.
   */
  static Map<String, Model> unlike(MountedPath staging, Collection<String> folders, Predicate<String> isRemoved, Batch batch, Acls acls) {
    Stream<String> asked = Stream.concat(Stream.of(staging.inPactfs()), folders.stream().flatMap(Inheritance::upwards));
    Map<String, JsonNode> stats = batch.statEach(asked.distinct().toList());
    Map<String, String> nearest = new HashMap<>();
    folders.forEach(folder -> nearest.put(folder, upwards(folder).filter(isRemoved.negate())
        .filter(path -> !stats.get(path).path("error").asText().equals("not_found")).findFirst().orElse("/")));
    Stream<String> compared = Stream.concat(Stream.of(staging.inPactfs()), nearest.values().stream()).distinct();
    Map<String, String> defaults = acls.of(compared.filter(path -> stats.get(path).path("acl").asBoolean()).toList(), "default");
    String stagedAcl = defaults.getOrDefault(staging.inPactfs(), "");
    Optional<Inheritance> staged = of(stats.get(staging.inPactfs()), stagedAcl);
    Map<String, Model> models = new HashMap<>();
    nearest.forEach((folder, model) -> {
      String acl = defaults.getOrDefault(model, "");
      if (staged.isEmpty() || !of(stats.get(model), acl).equals(staged)) {
        models.put(folder, new Model(model, Optional.of(acl).filter(it -> !it.equals(stagedAcl))));
      }
    });
    return models;
  }

  static Stream<String> upwards(String path) {
    return Stream.iterate(Path.of(path), Objects::nonNull, Path::getParent).map(Path::toString);
  }

  private static Optional<Inheritance> of(JsonNode stat, String defaultAcl) {
    String group = (stat.path("mode").asInt() & SET_GROUP_ID) == 0 ? null : stat.path("group").asText();
    return Optional.of(new Inheritance(group, stat.path("copies"), stat.path("coding"), defaultAcl)).filter(it -> stat.path("ok").asBoolean());
  }
}

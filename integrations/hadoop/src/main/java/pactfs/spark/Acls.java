package pactfs.spark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** ACLs, which neither Java nor {@code pactfs batch} can read or set. Each is a text as {@code pactfs setfacl} takes it. */
record Acls(Program program) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** By path. {@code kind} is {@code access} or {@code default}. */
  Map<String, String> of(List<String> paths, String kind) {
    Map<String, String> acls = new HashMap<>();
    try {
      for (String line : program.runOn(paths, "getfacl", "--json")) {
        JsonNode described = JSON.readTree(line);
        StringJoiner entries = new StringJoiner(",");
        described.path(kind).forEach(it -> entries.add(String.join(":", it.path("tag").asText(), it.path("name").asText(""), it.path("rights").asText())));
        acls.put(described.path("path").asText(), entries.toString());
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return acls;
  }

  /** Gives those files the access ACL, and so the mode, that {@code model} has. */
  void copy(String model, List<String> files) {
    program.runOn(files, "setfacl", "--remove-all", "--modify", of(List.of(model), "access").get(model));
  }
}

package pactfs.spark;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.conf.Configuration;

/**
 * Transactions through a {@code pactfs batch} process, whose protocol is in docs/reference/batch.md. If this JVM dies,
 * that process meets the end of its input, and aborts.
 */
final class Batch implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();
  /** After these nothing has committed, and it is safe to try again. */
  private static final Set<String> RETRIED = Set.of("conflict", "expired", "unavailable");
  private static final String LABEL = "job";
  private static final int TRIES_MAX = 20;
  /** The replies to this many requests fit in a pipe, so that neither process waits for the other to read. */
  private static final int REQUESTS_UNANSWERED_MAX = 128;

  /** An operation, and the one kind of error that means it had nothing to do. */
  record Request(Map<String, Object> fields, String harmless) {
    private Request(Map<String, Object> fields) {
      this(fields, null);
    }

    static Request stat(String path) {
      return new Request(Map.of("op", "stat", "path", path));
    }

    static Request mkdir(String path) {
      return new Request(Map.of("op", "mkdir", "path", path));
    }

    static Request mkdirs(String path) {
      return new Request(Map.of("op", "mkdir", "path", path, "parents", true));
    }

    static Request rename(String from, String to) {
      return new Request(Map.of("op", "rename", "from", from, "to", to));
    }

    static Request copy(String from, String to) {
      return new Request(Map.of("op", "clone", "from", from, "to", to));
    }

    static Request copyIfAbsent(String from, String to) {
      return new Request(copy(from, to).fields(), "exists");
    }

    static Request createIfAbsent(String path) {
      return new Request(Map.of("op", "create", "path", path), "exists");
    }

    static Request remove(String path) {
      return new Request(Map.of("op", "remove", "path", path));
    }

    static Request removeIfPresent(String path) {
      return new Request(Map.of("op", "remove", "path", path, "recursive", true), "not_found");
    }

    private static Request of(String op) {
      return new Request(Map.of("op", op));
    }
  }

  /** A commit was sent, and whether it took effect could not be found out. */
  static final class UnknownOutcome extends UncheckedIOException {
    private UnknownOutcome(String txid, IOException cause) {
      super(cause.getMessage() + "; ask `pactfs txn outcome " + txid + "`", cause);
    }
  }

  private final Process process;
  private final BufferedWriter input;
  private final BufferedReader output;

  Batch(Configuration settings) {
    process = new Program(settings).start(List.of("batch"));
    input = process.outputWriter(StandardCharsets.UTF_8);
    output = process.inputReader(StandardCharsets.UTF_8);
  }

  /** Commits all of the requests or none. If it throws anything but {@link UnknownOutcome}, it is none. */
  void transact(List<Request> requests) {
    transact(List.of(), 0, requests);
  }

  /**
   * Removes all that each of the folders holds at one moment, and then goes on as {@link #transact}. Anything but a folder is
   * removed. So many {@code levels} of partitions within them stay, with their rights, and are emptied too.
   */
  void transact(Collection<String> emptied, int levels, List<Request> requests) {
    try {
      for (int tries = 1; ; tries++) {
        JsonNode failure = attempt(emptied, levels, requests);
        if (failure == null) {
          return;
        }
        if (!RETRIED.contains(kind(failure)) || tries == TRIES_MAX) {
          throw new IOException("pactfs changed nothing: " + failure.path("message").asText());
        }
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error.getMessage(), error);
    }
  }

  private JsonNode empty(String folder, int levels, boolean isPartition) throws IOException {
    send(Map.of("op", "stat", "path", folder, "txn", LABEL));
    JsonNode stat = receive();
    if (!stat.path("type").asText().equals("dir")) {
      return run(List.of(Request.removeIfPresent(folder)));
    }
    // That takes two requests however many files it has.
    if (isPartition && levels == 0 && stat.path("mode").asInt() == 0755 && !stat.path("acl").asBoolean()) {
      return run(List.of(Request.removeIfPresent(folder), Request.mkdir(folder)));
    }
    send(Map.of("op", "list", "path", folder, "txn", LABEL));
    JsonNode listed = receive();
    JsonNode failure = listed.path("ok").asBoolean() ? null : listed;
    List<Request> removals = new ArrayList<>();
    for (JsonNode name : listed.path("names")) {
      if (levels == 0 || !name.asText().contains("=")) {
        removals.add(Request.removeIfPresent(folder + "/" + name.asText()));
      } else if (failure == null) {
        failure = empty(folder + "/" + name.asText(), levels - 1, true);
      }
    }
    return failure == null ? runAll(removals) : failure;
  }

  /** The reply to a {@code stat} of each path. They belong to no transaction, and so conflict with nothing. */
  Map<String, JsonNode> statEach(List<String> paths) {
    Map<String, JsonNode> replies = new HashMap<>();
    try {
      for (int done = 0; done < paths.size(); done += REQUESTS_UNANSWERED_MAX) {
        int end = Math.min(done + REQUESTS_UNANSWERED_MAX, paths.size());
        for (int id = done; id < end; id++) {
          send(Map.of("id", id, "op", "stat", "path", paths.get(id)));
        }
        while (replies.size() < end) {
          JsonNode reply = receive();
          replies.put(paths.get(reply.path("id").asInt()), reply);
        }
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error.getMessage(), error);
    }
    return replies;
  }

  /** Returns null if it committed, and otherwise the first reply that failed. */
  private JsonNode attempt(Collection<String> emptied, int levels, List<Request> requests) throws IOException {
    send(Map.of("op", "begin", "txn", LABEL));
    JsonNode begun = receive();
    JsonNode failure = begun.path("ok").asBoolean() ? null : begun;
    for (String folder : emptied) {
      failure = failure == null ? empty(folder, levels, false) : failure;
    }
    failure = failure == null ? runAll(requests) : failure;
    if (failure != null) {
      run(List.of(Request.of("abort")));
      return failure;
    }
    // Only now that every reply is in: a commit sent earlier would commit the requests that had succeeded.
    return commit(begun.path("txid").asText());
  }

  private JsonNode runAll(List<Request> requests) throws IOException {
    JsonNode failure = null;
    for (int done = 0; failure == null && done < requests.size(); done += REQUESTS_UNANSWERED_MAX) {
      failure = run(requests.subList(done, Math.min(done + REQUESTS_UNANSWERED_MAX, requests.size())));
    }
    return failure;
  }

  private JsonNode commit(String txid) {
    try {
      JsonNode failure = run(List.of(Request.of("commit")));
      return failure != null && kind(failure).equals("unknown") ? resolve(txid) : failure;
    } catch (IOException error) {
      throw new UnknownOutcome(txid, error);
    }
  }

  /** Finds out whether a commit whose answer was lost took effect, and returns as {@link #attempt} does. */
  private JsonNode resolve(String txid) throws IOException {
    for (int tries = 0; tries < TRIES_MAX; tries++) {
      send(Map.of("op", "outcome", "txid", txid));
      switch (receive().path("state").asText()) {
        case "committed":
          return null;
        case "aborted":
          return JSON.valueToTree(Map.of("error", "expired", "message", "transaction " + txid + " was aborted"));
        default:
          LockSupport.parkNanos(2_000_000_000L);
      }
    }
    throw new IOException("the answer to the commit was lost");
  }

  /** Runs requests in the transaction, in order. Returns the first reply that failed, or null. */
  private JsonNode run(List<Request> requests) throws IOException {
    for (Request request : requests) {
      Map<String, Object> labelled = new HashMap<>(request.fields());
      labelled.put("txn", LABEL);
      send(labelled);
    }
    JsonNode failure = null;
    for (Request request : requests) {
      JsonNode reply = receive();
      if (failure == null && !reply.path("ok").asBoolean() && !kind(reply).equals(request.harmless())) {
        failure = reply;
      }
    }
    return failure;
  }

  private void send(Map<String, Object> request) throws IOException {
    input.write(JSON.writeValueAsString(request) + "\n");
  }

  private JsonNode receive() throws IOException {
    input.flush();
    String line = output.readLine();
    if (line == null) {
      throw new IOException("`pactfs batch` has ended; its reason is on the driver's stderr");
    }
    return JSON.readTree(line);
  }

  private static String kind(JsonNode reply) {
    return reply.path("error").asText();
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException error) {
      // It has ended already, and whoever spoke to it has been told.
      process.destroy();
    }
  }
}

package org.peerlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One peer, reached through one or both of its copies. Safe to share between threads.
 *
 * <p>Reads move on to the other copy when the first is down, silent or not yet serving. A query
 * that gets 429 is asked again, within its deadline (see {@link Backoff}). Writes are sent once, to
 * the primary: after a 503 or a lost reply they may or may not have taken effect, and only the
 * caller can know whether to send them again (see {@link Changes#ifVersion}).
 */
public final class PeerClient {
  /** With the value {@code auditor}, it has the node treat an owner's token as an auditor's. */
  public static final String ROLE_HEADER = "Peerlog-Role";

  /** How a node begins its 404 for a peer that it does not hold, or no longer does. */
  public static final String NO_COPY = "this node has no copy of that peer";

  /** How a replica begins its refusal to confirm a revocation. */
  public static final String REVOKED_AT_REPLICA = "the token is revoked at the replica only";

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  /** Long enough for a file of any size, or for building an index over all of a peer's facts. */
  private static final Duration BULK_TIMEOUT = Duration.ofDays(1);

  private static final long UNREACHED_VERSION = 999_999_999_999_999_999L;

  private static final String TEXT = "text/plain; charset=utf-8";
  private static final String JSON = "application/json";

  /** A copy's role ({@code primary} or {@code replica}), its state and its version. */
  public record Status(String role, String state, long version, boolean paired) {
    public boolean isServing() {
      return state.equals("serving");
    }
  }

  /** A CSV file's number of rows, and the version that holds them all. */
  public record Loaded(long version, long rows) {}

  private final String peer;
  private final Copies copies;
  private final boolean asksAgain;

  /**
   * @param nodes the addresses of the peer's copies, in the order to try them. Only the primary is
   *     shown the whole token (see {@link Tokens}).
   */
  public PeerClient(HttpClient http, List<URI> nodes, String peer, String token) {
    this(peer, new Copies(http, nodes, peer, token, false), /* asksAgain= */ true);
  }

  private PeerClient(String peer, Copies copies, boolean asksAgain) {
    this.peer = peer;
    this.copies = copies;
    this.asksAgain = asksAgain;
  }

  public String peer() {
    return peer;
  }

  /** A client that sees only what an auditor may, even with an owner's token. */
  public PeerClient asAuditor() {
    return new PeerClient(peer, copies.asAuditor(), asksAgain);
  }

  /** A client that returns {@link Outcome.Busy} at the first 429, as one that counts them must. */
  public PeerClient askingOnce() {
    return new PeerClient(peer, copies, /* asksAgain= */ false);
  }

  /** A client for each copy alone, for what the two do not share, such as their disclosure logs. */
  public List<PeerClient> eachCopy() {
    return nodes().stream().map(this::at).toList();
  }

  /** The addresses that it was given. */
  public List<URI> nodes() {
    return copies.nodes();
  }

  /** A client for the copy at this address alone. */
  public PeerClient at(URI node) {
    return new PeerClient(peer, copies.only(node), asksAgain);
  }

  public Answer ask(String query) throws IOException {
    return ask(Query.of(query));
  }

  /**
   * Collects a whole answer, starting over at the other copy if the first dies on the way.
   *
   * @throws RefusedException if the query or the token is not valid
   */
  public Answer ask(Query query) throws IOException {
    return ask(query, _ -> {});
  }

  /** Like {@link #ask(Query)}, and passes on what {@link RowListener#waiting} would hear. */
  public Answer ask(Query query, Consumer<List<Wait>> onWaiting) throws IOException {
    return ask(query, onWaiting, _ -> {});
  }

  /** Likewise, and passes on what {@link RowListener#progress} would hear. */
  public Answer ask(Query query, Consumer<List<Wait>> onWaiting, LongConsumer onProgress)
      throws IOException {
    var collector = new Collector(onWaiting, onProgress);
    Outcome outcome = stream(query, collector);
    boolean hasVerdict = !(outcome instanceof Outcome.Failed);
    return new Answer(collector.columns, hasVerdict ? collector.rows : List.of(), outcome);
  }

  /**
   * Hands over rows as they arrive. They are an answer only if the outcome says so.
   *
   * @throws RefusedException if the query or the token is not valid
   */
  public Outcome stream(Query query, RowListener listener) throws IOException {
    var call = new QueryCall(copies, query, listener);
    return asksAgain ? call.runPatiently() : call.run(query.deadline());
  }

  /** Proves one row of a query's answer. Give the query {@link Query#repeating} that answer. */
  public Proof why(Query query, List<?> row) throws IOException {
    return Proof.of(askAbout("/why", query, Map.of("row", row)).path("proof"));
  }

  /** The {@code plan} by which the peer would answer a query, and its {@code warnings}. */
  public JsonNode explain(Query query) throws IOException {
    return askAbout("/explain", query, Map.of());
  }

  /** After a 429 it asks again with the time that is left, as a query does. */
  private JsonNode askAbout(String path, Query query, Map<String, ?> more) throws IOException {
    long startNanos = System.nanoTime();
    for (Query timed = query; ; ) {
      Map<String, Object> body = timed.body();
      body.putAll(more);
      try {
        return parse(copies.read(about(path, timed, body)));
      } catch (RefusedException e) {
        if (e.status() != 429
            || !asksAgain
            || !Backoff.waitOut(e.exactRetryAfter(), startNanos, query.deadline())) {
          throw e;
        }
        timed = query.within(query.deadline().minusNanos(System.nanoTime() - startNanos));
        if (timed.deadline().toMillis() <= 0) {
          throw e; // The sleep has overrun.
        }
      }
    }
  }

  /** The node may use the query's whole deadline before it begins to reply. */
  static Call about(String path, Query query, Map<String, ?> body) throws IOException {
    return new Call("POST", path, JSON, json(body), query.deadline().plus(CALL_TIMEOUT));
  }

  /** The status of the first copy that replies. */
  public Status status() throws IOException {
    JsonNode status = parse(copies.read(Call.get("/status", STATUS_TIMEOUT)));
    return new Status(
        status.path("role").asText(),
        status.path("state").asText(),
        status.path("version").asLong(),
        status.path("paired").asBoolean());
  }

  /** The names of all the consortium's peers. */
  public List<String> members() throws IOException {
    return get("/members").path("members").valueStream().map(JsonNode::asText).toList();
  }

  public String rules() throws IOException {
    return new String(copies.read(Call.get("/rules", CALL_TIMEOUT)), UTF_8);
  }

  /** The stored relations' declarations, as a program. A loader may read these, but no rules. */
  public String declarations() throws IOException {
    return new String(copies.read(Call.get("/declarations", CALL_TIMEOUT)), UTF_8);
  }

  /** Refuses a program as {@link #installRules} would, but changes nothing. */
  @CanIgnoreReturnValue
  public JsonNode checkRules(String program, InstallFlag... flags) throws IOException {
    var text = BodyPublishers.ofString(program);
    String path = "/rules/check" + queryOf(flags);
    return parse(copies.read(new Call("POST", path, TEXT, text, CALL_TIMEOUT)));
  }

  /** Replaces the peer's whole program, and returns the new version. */
  @CanIgnoreReturnValue
  public long installRules(String program, InstallFlag... flags) throws IOException {
    var text = BodyPublishers.ofString(program);
    String path = "/rules" + queryOf(flags);
    return version(copies.write(new Call("PUT", path, TEXT, text, BULK_TIMEOUT)));
  }

  private static String queryOf(InstallFlag... flags) {
    return Stream.of(flags)
        .distinct()
        .map(InstallFlag::parameter)
        .collect(Collectors.joining("&", flags.length == 0 ? "" : "?", ""));
  }

  /** Replaces it only if the peer is at this version, and is refused with 409 otherwise. */
  @CanIgnoreReturnValue
  public long installRules(String program, long ifVersion) throws IOException {
    var text = BodyPublishers.ofString(program);
    String path = "/rules?if_version=" + ifVersion;
    return version(copies.write(new Call("PUT", path, TEXT, text, BULK_TIMEOUT)));
  }

  /**
   * Replaces it, and says whether that may let more be read of a relation than the peer allows now.
   * If it may not and would, it is refused with 400.
   */
  @CanIgnoreReturnValue
  public long installRules(String program, OptionalLong ifVersion, boolean mayWiden)
      throws IOException {
    var text = BodyPublishers.ofString(program);
    String condition = ifVersion.isPresent() ? "&if_version=" + ifVersion.getAsLong() : "";
    String path = "/rules?widen=" + mayWiden + condition;
    return version(copies.write(new Call("PUT", path, TEXT, text, BULK_TIMEOUT)));
  }

  /**
   * Replaces just this program, at any version, and is refused with 409 if the peer has another.
   */
  @CanIgnoreReturnValue
  public long replaceRules(String installed, String program, InstallFlag... flags)
      throws IOException {
    String condition = "if_rules=" + HexFormat.of().formatHex(Tokens.sha256(installed));
    String path = "/rules" + queryOf(flags) + (flags.length == 0 ? "?" : "&") + condition;
    var text = BodyPublishers.ofString(program);
    return version(copies.write(new Call("PUT", path, TEXT, text, BULK_TIMEOUT)));
  }

  /**
   * Returns once the primary has no write in doubt, such as one that got 503. It fails as a write
   * would, but makes no version.
   */
  public void awaitEarlierWrites() throws IOException {
    try {
      // A conflict is told only of an acknowledged version.
      write(new Changes().ifVersion(UNREACHED_VERSION));
    } catch (RefusedException e) {
      if (e.status() != HttpURLConnection.HTTP_CONFLICT) {
        throw e;
      }
    }
  }

  /**
   * Installs a program even at a peer that has lost both its disks, which then goes on with no
   * facts. Any other install is refused there with 409.
   */
  @CanIgnoreReturnValue
  public long beginAfresh(String program) throws IOException {
    var text = BodyPublishers.ofString(program);
    return version(copies.write(new Call("PUT", "/rules?afresh=true", TEXT, text, BULK_TIMEOUT)));
  }

  /** Returns the new version, once the changes are durable on both copies. */
  @CanIgnoreReturnValue
  public long write(Changes changes) throws IOException {
    return version(
        copies.write(new Call("POST", changes.path(), JSON, json(changes.body()), CALL_TIMEOUT)));
  }

  /** Adds the rows of a CSV file whose header lists the relation's columns. Harmless to repeat. */
  @CanIgnoreReturnValue
  public Loaded load(String relation, Path csv) throws IOException {
    return load(relation, BodyPublishers.ofFile(csv));
  }

  /** Streams CSV of any size. It is opened a second time if a replica points to the primary. */
  @CanIgnoreReturnValue
  public Loaded load(String relation, Supplier<? extends InputStream> csv) throws IOException {
    return load(relation, BodyPublishers.ofInputStream(csv));
  }

  private Loaded load(String relation, BodyPublisher csv) throws IOException {
    String path = "/facts/" + URLEncoder.encode(relation, UTF_8);
    byte[] reply = copies.write(new Call("POST", path, "text/csv", csv, BULK_TIMEOUT));
    return new Loaded(version(reply), parse(reply).path("rows").asLong());
  }

  /**
   * Streams changes of any size to several relations, which become one version or change nothing.
   * What the load's {@link Load.Rows} throw is thrown here, and then nothing has changed.
   */
  @CanIgnoreReturnValue
  public LoadReport load(Load load) throws IOException {
    try (var call = new LoadCall(copies, load)) {
      byte[] reply = call.send(BULK_TIMEOUT);
      return LoadReport.of(version(reply), parse(reply));
    }
  }

  /** Makes the versions before this one unreadable at both copies, for good. Harmless to repeat. */
  public void forget(long before) throws IOException {
    var call = new Call("POST", "/forget", JSON, json(Map.of("before", before)), CALL_TIMEOUT);
    if (!parse(copies.write(call)).isObject()) {
      throw new IOException("the reply was not Peerlog's, so it is no acknowledgement");
    }
  }

  /** Saves bills of materials as one version. The request and reply are those of POST /import. */
  public JsonNode importBills(Map<String, ?> request) throws IOException {
    byte[] reply = copies.write(new Call("POST", "/import", JSON, json(request), BULK_TIMEOUT));
    var _ = version(reply); // Without one, it is no acknowledgement.
    return parse(reply);
  }

  /**
   * Makes a named token that works at both copies. Its secret, {@code token}, is shown only here.
   *
   * @param role {@code auditor}, {@code loader} or {@code owner}
   */
  public JsonNode createToken(String name, String role, Duration lifetime) throws IOException {
    var body = json(Map.of("name", name, "role", role, "expires_in_s", lifetime.toSeconds()));
    return parse(copies.write(new Call("POST", "/tokens", JSON, body, CALL_TIMEOUT)));
  }

  /**
   * Harmless to repeat. It throws unless the primary confirms it for every copy: the token may yet
   * work at one of them.
   */
  @CanIgnoreReturnValue
  public JsonNode revokeToken(String id) throws IOException {
    // Whoever finds a leaked secret may give that, and no replica's host must see it.
    String path = "/tokens/" + (id.matches("[0-9a-f]+") ? id : Tokens.idOf(id.strip()));
    var call = new Call("DELETE", path, TEXT, BodyPublishers.noBody(), CALL_TIMEOUT);
    try {
      return parse(copies.write(call));
    } catch (IOException e) {
      if (copies.nodes().size() > 1
          && String.valueOf(e.getMessage()).contains(REVOKED_AT_REPLICA)) {
        return parse(copies.write(call)); // The roles have been swapped, and are asked for anew.
      }
      throw e;
    }
  }

  /** A zip file of the peer's rules, facts and past versions. Close it when done. */
  public InputStream backup() throws IOException {
    return copies.download(Call.get("/backup", BULK_TIMEOUT));
  }

  /** Any other JSON resource under the peer's prefix. */
  public JsonNode get(String path) throws IOException {
    return parse(copies.read(Call.get(path, CALL_TIMEOUT)));
  }

  /** As {@link #get}, for an object that a sound node gives at once. */
  public ObjectNode getPromptly(String path) throws IOException {
    if (parse(copies.read(Call.get(path, STATUS_TIMEOUT))) instanceof ObjectNode reply) {
      return reply;
    }
    throw new IOException("the reply was not Peerlog's");
  }

  /** Any other JSON request under the peer's prefix that changes nothing, such as /explain. */
  public JsonNode post(String path, Map<String, ?> body) throws IOException {
    return parse(copies.read(new Call("POST", path, JSON, json(body), CALL_TIMEOUT)));
  }

  static BodyPublisher json(Map<String, ?> body) throws IOException {
    return BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body));
  }

  private static JsonNode parse(byte[] reply) throws IOException {
    return Json.MAPPER.readTree(reply);
  }

  private static long version(byte[] reply) throws IOException {
    JsonNode version = parse(reply).path("version");
    if (!version.isIntegralNumber()) {
      throw new IOException("the reply to a write had no version, so it is no acknowledgement");
    }
    return version.asLong();
  }

  private static final class Collector implements RowListener {
    final List<List<Object>> rows = new ArrayList<>();
    final Consumer<List<Wait>> onWaiting;
    final LongConsumer onProgress;
    List<String> columns = List.of();

    Collector(Consumer<List<Wait>> onWaiting, LongConsumer onProgress) {
      this.onWaiting = onWaiting;
      this.onProgress = onProgress;
    }

    @Override
    public void progress(long parts) {
      onProgress.accept(parts);
    }

    @Override
    public void waiting(List<Wait> peers) {
      onWaiting.accept(peers);
    }

    @Override
    public void columns(List<String> names) {
      columns = names;
    }

    @Override
    public void rows(List<List<Object>> batch) {
      rows.addAll(batch);
    }

    @Override
    public boolean startOver() {
      rows.clear();
      return true;
    }
  }
}

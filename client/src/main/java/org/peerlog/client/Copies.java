package org.peerlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Sends calls to the nodes that hold one peer, and chooses among them. */
final class Copies {
  /** How a replica refuses a write. */
  private static final int MISDIRECTED = 421;

  static final Duration PROBE_TIMEOUT = Duration.ofMillis(1500);
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(30);

  /** One connection may be lost while its node still answers on others. */
  private static final Duration LONGEST_PAUSE_IN_A_REPLY = Duration.ofMinutes(5);

  /** A node that is stopping takes no new connections, but has this long to finish its writes. */
  private static final Duration LAST_WORDS = Duration.ofSeconds(5);

  private final HttpClient http;
  private final List<URI> nodes;
  private final String peer;
  private final String prefix;
  private final String token;
  private final String readOnlyToken;
  private final boolean asAuditor;

  /**
   * The node that has been shown the whole token, and has not since said that it is the replica.
   */
  private volatile @Nullable URI primary;

  /** The node that took a query over from a silent one, for as long as its answers are complete. */
  private volatile @Nullable URI substitute;

  Copies(HttpClient http, List<URI> nodes, String peer, String token, boolean asAuditor) {
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException("give the address of at least one node");
    }
    for (URI node : nodes) {
      if (node.getHost() == null || !Http.isPrivate(node)) {
        throw new IllegalArgumentException(
            node + " is no address for a node; use https://HOST:PORT, or http:// for loopback");
      }
    }
    if (!token.matches("[!-~]+")) {
      throw new IllegalArgumentException("the token is empty or has spaces in it");
    }
    this.http = http;
    this.nodes = List.copyOf(nodes);
    this.peer = peer;
    this.prefix = "/v1/peers/" + URLEncoder.encode(peer, UTF_8);
    this.token = token;
    this.readOnlyToken = Tokens.readOnly(token);
    this.asAuditor = asAuditor;
  }

  List<URI> nodes() {
    return nodes;
  }

  /** Begins with any substitute, so that a silent node delays only one query. */
  List<URI> nodesToQuery() {
    URI first = substitute;
    return nodes.stream().sorted(Comparator.comparing(node -> !node.equals(first))).toList();
  }

  void noteOutcome(URI node, Outcome outcome, boolean tookOver) {
    boolean isSubstitute = tookOver || node.equals(substitute);
    substitute = isSubstitute && outcome instanceof Outcome.Complete ? node : null;
  }

  Copies only(URI node) {
    return new Copies(http, List.of(node), peer, token, asAuditor);
  }

  /** The node that is taking a write now, if that is known. */
  @Nullable URI primary() {
    return primary;
  }

  Copies asAuditor() {
    return new Copies(http, nodes, peer, token, true);
  }

  /** Tries each copy in turn, with the read-only form of the token. */
  byte[] read(Call call) throws IOException {
    return fromFirstAble(
        (node, turns) -> {
          try (InputStream body = fetch(node, call, turns)) {
            return body.readAllBytes();
          }
        });
  }

  /** As {@link #read}, for a reply too large to hold. */
  InputStream download(Call call) throws IOException {
    return fromFirstAble((node, turns) -> fetch(node, call, turns));
  }

  /** The body of a reply, which breaks off if the node falls silent. */
  private InputStream fetch(URI node, Call call, Turns turns) throws IOException {
    var reply = open(node, call);
    var watchdog =
        new Watchdog(
            reply, Watchdog.SILENCE, silence -> worthWaiting(node, reply.isDone(), silence, turns));
    try {
      HttpResponse<InputStream> response = watchdog.response();
      InputStream body = watchdog.watched(response.body());
      if (response.statusCode() != 200) {
        throw Http.refusal(response.statusCode(), response.headers(), body.readAllBytes());
      }
      return body;
    } catch (IOException e) {
      watchdog.close();
      throw e;
    }
  }

  /** A node that seems dead is left at once if there is another to ask, and otherwise later. */
  private boolean worthWaiting(URI node, boolean hasBegun, Duration silence, Turns turns) {
    if (hasBegun && silence.compareTo(LONGEST_PAUSE_IN_A_REPLY) > 0) {
      return false;
    }
    if (!hasBegun && turns.leaves(node)) {
      return false;
    }
    return silence.compareTo(LONGEST_SILENCE) < 0 || responds(node);
  }

  private interface Attempt<T> {
    T at(URI node, Turns turns) throws IOException;
  }

  private <T> T fromFirstAble(Attempt<T> attempt) throws IOException {
    var problems = new StringJoiner("; ");
    int notFound = 0;
    var turns = new Turns(nodes, this::responds, PROBE_TIMEOUT);
    while (turns.next() instanceof URI node) {
      try {
        return attempt.at(node, turns);
      } catch (RefusedException e) {
        // The peer may have moved from this node. Only if all say so is there no such peer.
        boolean mayBeElsewhere = e.isFromNoCopy() && ++notFound < nodes.size();
        if (!mayBeElsewhere && (e.status() < 500 || !turns.hasNext())) {
          throw e;
        }
        problems.add(Http.describe(node, e));
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException("interrupted");
        }
        problems.add(Http.describe(node, e));
      }
    }
    throw new IOException(problems.toString());
  }

  /** Sends once, with the whole token, and once more only if a replica names the primary. */
  byte[] write(Call call) throws IOException {
    URI node = primary instanceof URI known ? known : findPrimary();
    primary = node;
    try {
      return writeAt(node, call);
    } catch (IOException e) {
      primary = null;
      throw e;
    }
  }

  /**
   * @param node null if the replica must first be asked where the primary is
   */
  private byte[] writeAt(@Nullable URI node, Call call) throws IOException {
    HttpResponse<byte[]> response =
        node == null
            ? watch(nodes.getFirst().resolve(prefix + call.path()), call, readOnlyToken)
            : watch(node.resolve(prefix + call.path()), call, token);
    if (response.statusCode() == MISDIRECTED
        && response.headers().firstValue("Location").orElse(null) instanceof String location) {
      URI named = response.uri().resolve(location);
      if (!Http.isPrivate(named)) {
        throw new IOException("redirected to " + named + ", where the token would be exposed");
      }
      if (node == null && !Tokens.wasMadeAt(token, named)) {
        named = signedPrimary(nodes, "the replica names " + named).resolve(prefix + call.path());
      }
      primary = null;
      response = watch(named, call, token);
    }
    return bodyOf(response);
  }

  /**
   * Asks the copies for their roles, with the read-only form. A replica's host may lie, so a node's
   * word that it is the primary counts only if it made the token. Otherwise the owner's signature
   * decides.
   *
   * @return null if the only address is the replica's
   */
  private @Nullable URI findPrimary() throws IOException {
    if (token.equals(readOnlyToken)) {
      return nodes.getFirst(); // Such a token has no whole form to keep back.
    }
    var claimants = new ArrayList<URI>();
    var failures = new ArrayList<IOException>();
    Comparator<URI> makerFirst = Comparator.comparing(node -> !Tokens.wasMadeAt(token, node));
    List<URI> addresses = nodes.stream().distinct().sorted(makerFirst).toList();
    for (URI node : addresses) {
      try {
        if (claimsToBePrimary(node)) {
          if (Tokens.wasMadeAt(token, node)) {
            return node;
          }
          claimants.add(node);
        }
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        failures.add(e);
      }
    }
    if (claimants.isEmpty() && !failures.isEmpty()) {
      throw failures.getFirst();
    }
    if (claimants.isEmpty() && addresses.size() == 1) {
      return null;
    }
    String doubt =
        failures.isEmpty()
            ? claimants.size() + " of " + addresses.size() + " claim to be"
            : String.valueOf(failures.getFirst().getMessage());
    if (!claimants.isEmpty()) {
      return signedPrimary(
          addresses.stream()
              .sorted(Comparator.comparing(node -> !claimants.contains(node)))
              .toList(),
          doubt);
    }
    throw new IOException(
        "nothing was sent, since no address is the primary's. Give that one, or the replica's"
            + " alone");
  }

  /** Where the owner has signed that the primary is, by a placement that one of these shows. */
  private URI signedPrimary(List<URI> witnesses, String doubt) throws IOException {
    var problems = new StringJoiner("; ").add(doubt);
    for (URI node : witnesses) {
      try {
        byte[] reply = only(node).read(Call.get("/placement", LONGEST_SILENCE));
        String placement = Json.MAPPER.readTree(reply).path("placement").asText();
        if (SignedPrimary.in(placement, peer, token) instanceof URI signed) {
          return signed;
        }
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        problems.add(e.getMessage());
      }
    }
    throw new IOException(
        ("nothing was sent, since no signature of this token's owner shows which node is the"
             + " primary, and a replica's host must not see the whole token (%s). Make a new token"
             + " with `peerlog owner token`")
            .formatted(problems));
  }

  private boolean claimsToBePrimary(URI node) throws IOException {
    byte[] status = only(node).read(Call.get("/status", LONGEST_SILENCE));
    return !Json.MAPPER.readTree(status).path("role").asText().equals("replica");
  }

  Future<HttpResponse<InputStream>> open(URI node, Call call) {
    return http.sendAsync(
        request(node.resolve(prefix + call.path()), call, readOnlyToken),
        BodyHandlers.ofInputStream());
  }

  boolean responds(URI node) {
    try {
      probe(node);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * A write may rightly take hours, and a machine that loses power closes no connection. So while
   * the reply is awaited, the node is asked each second whether it is still there.
   */
  private HttpResponse<byte[]> watch(URI url, Call call, String bearer) throws IOException {
    var reply = http.sendAsync(request(url, call, bearer), BodyHandlers.ofByteArray());
    try {
      for (long heardAt = System.nanoTime(); ; ) {
        try {
          return reply.get(1, TimeUnit.SECONDS);
        } catch (TimeoutException _) {
          try {
            probe(url);
            heardAt = System.nanoTime();
          } catch (IOException e) {
            if (e.getCause() instanceof ConnectException
                || System.nanoTime() - heardAt > LONGEST_SILENCE.toNanos()) {
              return reply.get(LAST_WORDS.toMillis(), TimeUnit.MILLISECONDS);
            }
          }
        }
      }
    } catch (TimeoutException _) {
      var gone = new IOException("it went away, and may or may not have saved the write");
      throw new IOException(Http.describe(url, gone));
    } catch (ExecutionException e) {
      IOException failure =
          e.getCause() instanceof IOException io ? io : new IOException(e.getCause());
      throw new IOException(Http.describeWrite(url, failure), failure);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } finally {
      reply.cancel(true);
    }
  }

  private void probe(URI node) throws IOException {
    URI url = node.resolve("/healthz");
    try {
      HttpResponse<byte[]> reply =
          http.send(
              request(url, Call.get("", PROBE_TIMEOUT), readOnlyToken), BodyHandlers.ofByteArray());
      // A node that is stopping refuses in its own words, and may yet finish a write.
      if (reply.statusCode() >= 500
          && Http.refusal(reply.statusCode(), reply.headers(), reply.body()).code().isEmpty()) {
        throw new IOException("a proxy answers for it, with HTTP " + reply.statusCode());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } catch (IOException e) {
      throw new IOException(Http.describe(url, e), e);
    }
  }

  private HttpRequest request(URI url, Call call, String bearer) {
    HttpRequest.Builder request = HttpRequest.newBuilder(url);
    if (asAuditor) {
      request.header(PeerClient.ROLE_HEADER, "auditor");
    }
    return request
        .method(call.method(), call.body())
        .header("Authorization", "Bearer " + bearer)
        .header("Content-Type", call.contentType())
        .timeout(call.timeout())
        .build();
  }

  private static byte[] bodyOf(HttpResponse<byte[]> response) throws IOException {
    if (response.statusCode() != 200) {
      throw Http.refusal(response.statusCode(), response.headers(), response.body());
    }
    return response.body();
  }
}

package org.peerlog.acceptance.abuse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.peerlog.client.Cluster;

/**
 * Sends one member's costly requests, in volleys, over plain sockets so that it can also misbehave
 * as a client. It judges only that a request which it sent and read properly ends in a documented
 * way; what an answer holds is for other tests.
 */
final class Attacker {
  static final String CONNECTIONS = "connections";
  private static final String WAITING = "waiting";
  private static final String REPLACED_RULES = "replaced-rules";

  private static final Set<String> DOCUMENTED = Set.of("200", "400", "404", "413", "429", "503");
  private static final Pattern REASON = Pattern.compile("\"reason\":\"(\\w+)\"");
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration HOLD = Duration.ofSeconds(3);
  private static final int MOST_VOLLEY_BYTES = 128 << 20;
  private static final int TAIL_BYTES = 4096;

  /** How the client behaves. */
  private enum Manner {
    PROPER,
    READS_SLOWLY,
    NEVER_READS,
    NEVER_FINISHES_BODY,
    HANGS_UP
  }

  private final Cluster.Peer peer;
  private final List<String> auditorTokens;
  private final List<String> kinds;
  private final Random random;
  private final Attacks attacks;
  private final Findings findings;

  Attacker(
      Cluster.Peer peer,
      List<String> auditorTokens,
      List<String> kinds,
      long seed,
      Findings findings) {
    this.peer = peer;
    this.auditorTokens = auditorTokens;
    this.kinds = kinds.stream().filter(kind -> !HostileNode.sends(kind)).toList();
    this.random = new Random(seed);
    this.attacks = new Attacks(random);
    this.findings = findings;
  }

  /** Those of {@link #allKinds}, and those that were added later. */
  static List<String> allAndLaterKinds() {
    return Stream.concat(allKinds().stream(), laterKinds().stream()).toList();
  }

  static List<String> laterKinds() {
    return Stream.of(
            Attacks.LATER_KINDS.keySet(),
            List.of(WAITING, REPLACED_RULES, FalseDirectories.KIND),
            Stranger.KINDS.keySet(),
            HostileFrames.LATER_KINDS.keySet())
        .flatMap(Collection::stream)
        .toList();
  }

  /** All that {@link AbuseIT} sends, whose workload must not change. */
  static List<String> allKinds() {
    return Stream.of(Attacks.KINDS.keySet(), Set.of(CONNECTIONS), HostileFrames.KINDS.keySet())
        .flatMap(Set::stream)
        .toList();
  }

  /** Goes through the kinds in a random order, again and again. */
  void runUntil(Instant end) throws InterruptedException {
    List<String> left = new ArrayList<>();
    while (!kinds.isEmpty() && Instant.now().isBefore(end)) {
      if (left.isEmpty()) {
        left.addAll(kinds);
      }
      String kind = left.remove(random.nextInt(left.size()));
      findings.began(kind);
      if (Attacks.KINDS.get(kind) instanceof Function<Attacks, Request> make) {
        volley(kind, make.apply(attacks));
      } else if (Attacks.LATER_KINDS.get(kind) instanceof Function<Attacks, Request> make) {
        volley(kind, make.apply(attacks));
      } else if (Stranger.KINDS.get(kind) instanceof Function<Attacks, String> make) {
        hold(kind, anyCopy(), Stranger.bytesOf(make, attacks), attacks.size(500, 4000));
      } else if (kind.equals(WAITING)) {
        hold(kind, anyCopy(), whole(attacks.waiting()), attacks.size(100, 2000));
      } else if (kind.equals(REPLACED_RULES)) {
        replaceRulesUnderQueries();
      } else {
        holdConnections();
      }
      findings.ended(kind);
    }
  }

  private void volley(String kind, Request request) {
    Manner manner =
        random.nextInt(3) > 0
            ? Manner.PROPER
            : Manner.values()[random.nextInt(Manner.values().length)];
    int copies =
        random.nextBoolean()
            ? 1
            : attacks.size(2, Math.clamp(MOST_VOLLEY_BYTES / (request.body().length + 1), 2, 64));
    Cluster.Node node =
        request.needsOwner() || random.nextBoolean() ? peer.primary() : peer.replica();
    findings.note(
        "volley of %s: %d times %s to %s".formatted(kind, copies, manner, node.name())
            + ", "
            + request);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < copies; i++) {
        String token =
            request.needsOwner()
                ? peer.ownerToken()
                : auditorTokens.get(random.nextInt(auditorTokens.size()));
        threads.execute(() -> send(kind, request, manner, node.url(), token));
      }
    }
  }

  private void send(String kind, Request request, Manner manner, URI url, String token) {
    try (Socket socket = connect(url)) {
      int length = request.body().length;
      socket
          .getOutputStream()
          .write(head(request.line(), token, "Connection: close\r\nContent-Length: " + length));
      boolean finishes = manner != Manner.NEVER_FINISHES_BODY;
      try {
        socket
            .getOutputStream()
            .write(request.body(), 0, finishes ? length : Math.max(0, length - 1));
      } catch (IOException _) {
        // A refusal may close the connection before the whole body has been sent.
        findings.count(kind, "cut off while sending");
        return;
      }
      switch (manner) {
        case PROPER -> judge(kind, request, socket.getInputStream());
        case READS_SLOWLY -> readSlowly(socket.getInputStream());
        case NEVER_READS, NEVER_FINISHES_BODY -> Thread.sleep(HOLD);
        case HANGS_UP -> Thread.sleep(HOLD.dividedBy(10));
      }
      if (manner != Manner.PROPER) {
        findings.count(kind, "misbehaved");
      }
    } catch (SocketTimeoutException _) {
      findings.fault("%s: %s had no reply for %s".formatted(kind, request.line(), PATIENCE));
    } catch (IOException _) {
      findings.count(kind, "disconnected");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void judge(String kind, Request request, InputStream in) throws IOException {
    long start = System.nanoTime();
    String status = new String(in.readNBytes("HTTP/1.1 200".length()), ISO_8859_1);
    var buffer = new byte[256 << 10];
    String tail = "";
    long bytes = 0;
    for (int count; (count = in.read(buffer)) >= 0; ) {
      bytes += count;
      int kept = Math.min(count, TAIL_BYTES);
      tail =
          tail.substring(Math.max(0, tail.length() + kept - TAIL_BYTES))
              + new String(buffer, count - kept, kept, ISO_8859_1);
    }
    if (status.isEmpty()) {
      findings.count(kind, "disconnected");
      return;
    }
    String code = status.substring(status.length() - 3);
    Matcher reason = REASON.matcher(tail.substring(Math.max(0, tail.lastIndexOf("{\"status\""))));
    boolean isAnswer = code.equals("200") && request.line().equals("POST /query");
    findings.count(
        kind,
        !isAnswer
            ? code
            : tail.contains("\"status\":\"complete\"")
                ? "complete"
                : reason.find() ? reason.group(1) : "no verdict");
    if (!DOCUMENTED.contains(code) || tail.contains("internal error")) {
      findings.fault("%s: %s got %s: %s".formatted(kind, request.line(), code, tail));
    }
    if (request.deadline() != null) {
      Duration overrun = Duration.ofNanos(System.nanoTime() - start).minus(request.deadline());
      findings.overran(kind, overrun, "%s with %d bytes".formatted(code, bytes));
    }
  }

  private static void readSlowly(InputStream in) throws IOException, InterruptedException {
    Instant end = Instant.now().plus(HOLD);
    while (Instant.now().isBefore(end) && in.readNBytes(64 << 10).length > 0) {
      Thread.sleep(100);
    }
  }

  /** Some have shown a token and are idle, some have sent half a header, and some nothing. */
  private void holdConnections() throws InterruptedException {
    URI url = anyCopy();
    byte[] bytes =
        switch (random.nextInt(3)) {
          case 0 -> head("GET /status", auditorTokens.getFirst(), "Content-Length: 0");
          case 1 -> ("GET / HTTP/1.1\r\nX: " + "x".repeat(15_000)).getBytes(ISO_8859_1);
          default -> new byte[0];
        };
    hold(CONNECTIONS, url, bytes, attacks.size(1000, 6000));
  }

  private URI anyCopy() {
    return (random.nextBoolean() ? peer.primary() : peer.replica()).url();
  }

  /** Each query holds the rules that the next round replaces. */
  private void replaceRulesUnderQueries() throws InterruptedException {
    URI url = anyCopy();
    List<Socket> held = new ArrayList<>();
    try {
      for (int left = attacks.size(5, 60); left > 0; left--) {
        Request rules = attacks.largeRules();
        send(REPLACED_RULES, rules, Manner.PROPER, peer.primary().url(), peer.ownerToken());
        held.add(connect(url));
        held.getLast().getOutputStream().write(whole(attacks.waiting()));
      }
    } catch (IOException _) {
      findings.count(REPLACED_RULES, "cut short");
    }
    closeAfterHolding(held);
  }

  private byte[] whole(Request request) {
    var bytes = new ByteArrayOutputStream();
    bytes.writeBytes(
        head(request.line(), auditorTokens.getFirst(), "Content-Length: " + request.body().length));
    bytes.writeBytes(request.body());
    return bytes.toByteArray();
  }

  /** Sends the same bytes on so many connections, and reads nothing. */
  private void hold(String kind, URI url, byte[] bytes, int count) throws InterruptedException {
    List<Socket> held = new ArrayList<>();
    try {
      for (int left = count; left > 0; left--) {
        held.add(connect(url));
        held.getLast().getOutputStream().write(bytes);
      }
      findings.count(kind, "held");
    } catch (IOException _) {
      findings.count(kind, "cut short");
    }
    closeAfterHolding(held);
  }

  private static void closeAfterHolding(List<Socket> held) throws InterruptedException {
    Thread.sleep(HOLD);
    for (Socket socket : held) {
      try (socket) {
        socket.setSoLinger(true, 0); // Or this machine would soon have no free ports.
      } catch (IOException _) {
        // The node has dropped it.
      }
    }
  }

  private byte[] head(String line, String token, String moreHeaders) {
    return "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n"
        .formatted(line.replace(" ", " /v1/peers/" + peer.name()), token, moreHeaders)
        .getBytes(ISO_8859_1);
  }

  private static Socket connect(URI url) throws IOException {
    var socket = new Socket();
    socket.setSoTimeout((int) PATIENCE.toMillis());
    socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), (int) PATIENCE.toMillis());
    return socket;
  }
}

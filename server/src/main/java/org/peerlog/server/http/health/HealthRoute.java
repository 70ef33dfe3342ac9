package org.peerlog.server.http.health;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.transport.LinkState;
import org.peerlog.datalog.transport.Releases;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.access.Keyring;
import org.peerlog.peer.access.Keyrings;
import org.peerlog.peer.access.Role;
import org.peerlog.peer.disclosure.GuessBudgets;
import org.peerlog.peer.replication.Status;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.FairSemaphore;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.supply.bills.EarlierRawParts;
import org.peerlog.supply.gate.StrayBills;
import org.peerlog.supply.rules.StandardRelease;

/** {@code GET /health}: all that needs an operator at one copy. */
public final class HealthRoute {
  /** A nightly feed may rest over a long weekend. */
  private static final Duration USUAL_SILENCE = Duration.ofDays(4);

  private static final int MOST_NODES_NAMED = 10;

  private final NodeAddress node;
  private final Supplier<Directory> directory;
  private final Keyrings keyrings;
  private final GuessBudgets guesses;
  private final Releases releases;
  private final Supplier<MachineState> machine;
  private final InstantSource clock;
  private final Instant started;

  private final EarlierRawParts earlierRawParts = new EarlierRawParts();

  /** A check reads the disk, which may hang. */
  private final FairSemaphore turns = new FairSemaphore(1);

  public HealthRoute(
      NodeAddress node,
      Supplier<Directory> directory,
      Keyrings keyrings,
      GuessBudgets guesses,
      Releases releases,
      Supplier<MachineState> machine,
      InstantSource clock) {
    this.node = node;
    this.directory = directory;
    this.keyrings = keyrings;
    this.guesses = guesses;
    this.releases = releases;
    this.machine = machine;
    this.clock = clock;
    this.started = clock.instant();
  }

  public Future<?> serve(Call call) {
    Duration silence = allowedSilence(call);
    return call.exchange()
        .inBackground(turns, () -> report(call, silence))
        .compose(call.exchange()::reply);
  }

  private static Duration allowedSilence(Call call) {
    String millis = call.exchange().request().getParam("stale_after_ms");
    if (millis != null && !millis.matches("\\d{1,15}")) {
      throw Refusal.invalid("stale_after_ms must be a number of milliseconds");
    }
    return millis == null ? USUAL_SILENCE : Duration.ofMillis(Long.parseLong(millis));
  }

  private ObjectNode report(Call call, Duration silence) {
    Instant now = clock.instant();
    Status status = call.copy().status();
    MachineState state = machine.get();
    var problems = new ArrayList<>(versionGaps());
    HealthChecks.ofCopy(node.name(), status, keyrings.isCurrent(call.peer()))
        .ifPresent(problems::add);
    HealthChecks.ofLostWrites(status).ifPresent(problems::add);
    problems.addAll(HealthChecks.ofReplicas(status, directory.get()));
    problems.addAll(HealthChecks.ofMachine(node.name(), state, now));
    HealthChecks.ofLinks(node.name(), linksToOthers(call, state)).ifPresent(problems::add);
    if (keyrings.isCurrent(call.peer())) { // Until then, the caller's own may have been revoked.
      Keyring keyring = requireNonNull(keyrings.of(call.peer()));
      problems.addAll(HealthChecks.ofTokens(keyring.tokens(), now));
      if (call.peer().primary() != node.id()) {
        problems.addAll(HealthChecks.ofRevocations(keyring.revokedOnlyHere(now.toEpochMilli())));
      }
    }
    guesses.sweepersAt(call.peer()).forEach(member -> problems.add(sweepBy(member)));
    if (call.copy().open(new Pin.Latest()) instanceof Reading.Ready(Snapshot latest)) {
      stoppedFeed(latest, now.minus(silence)).ifPresent(problems::add);
      StrayBills.in(latest).stream()
          .map(name -> strayBill(name, call))
          .distinct()
          .forEach(problems::add);
      earlierRawParts.in(call.peer().name(), latest).stream()
          .map(name -> doubtfulRaw(name, call))
          .distinct()
          .forEach(problems::add);
      StandardRelease.warning(latest.program())
          .map(
              warning ->
                  new Problem(
                      "old_rules",
                      warning,
                      "Run `peerlog rules upgrade` with the tools of release %s, once all the peer's nodes have that."
                          .formatted(Release.CURRENT.name())))
          .ifPresent(problems::add);
    }

    ObjectNode reply = Json.object().put("peer", call.peer().name().toString());
    reply
        .put("node", node.name())
        .put("role", call.peer().primary() == node.id() ? "primary" : "replica");
    reply.put("state", status.state().label()).put("paired", status.paired());
    reply.put("version", status.serving() ? status.version() : status.storedVersion());
    reply.put("release", Release.CURRENT.name()).put("disk_free_bytes", state.freeBytes());
    reply.put("disk_format", state.diskFormat());
    reply.put("newest_disk_format", Release.DISK_FORMATS.newest());
    ArrayNode copies = reply.putArray("copies");
    for (NodeAddress each : directory.get().nodes()) {
      if (call.peer().livesOn(each.id())) {
        copies.addObject().put("node", each.name()).put("url", each.url());
      }
    }
    ArrayNode list = reply.putArray("problems");
    for (Problem each : problems) {
      list.addObject()
          .put("code", each.code())
          .put("message", each.message())
          .put("action", each.action());
    }
    return reply;
  }

  private List<LinkState> linksToOthers(Call call, MachineState state) {
    return directory.get().peers().stream()
        .flatMap(peer -> peer.nodes().stream())
        .distinct()
        .filter(other -> other != node.id() && !call.peer().livesOn(other))
        .map(state.linkTo()::apply)
        .toList();
  }

  private static Problem strayBill(Value assembly, Call call) {
    return new Problem(
        "stray_bill",
        "%s has lines in bom, but is not listed and goes into nothing, so the audit of no listed product reads them"
            .formatted(call.caller().role() == Role.OWNER ? "\"" + assembly + "\"" : "an assembly"),
        "If its name is a mistake, move the lines to the assembly that was meant. Otherwise list it"
            + " in part.");
  }

  private static Problem doubtfulRaw(Value part, Call call) {
    return new Problem(
        "doubtful_raw",
        "%s is raw by an earlier release's import, which may have taken having no dependencies for having nothing inside"
            .formatted(call.caller().role() == Role.OWNER ? "\"" + part + "\"" : "a part"),
        "Import each product's document again.");
  }

  private static Problem sweepBy(Text member) {
    return new Problem(
        "numbers_guessed",
        "%s has asked for %,d part numbers that you do not have, and its guesses are refused for a day"
            .formatted(member, GuessBudgets.MISSES_A_DAY),
        "See what it read with `peerlog disclosures`, and take that up with the member or the"
            + " administrator.");
  }

  private List<Problem> versionGaps() {
    Directory now = directory.get();
    return now.nodes().stream()
        .flatMap(other -> releases.whoMustUpgrade(now, node.id(), other.id()).stream())
        .limit(MOST_NODES_NAMED)
        .map(
            gap ->
                new Problem(
                    "must_upgrade",
                    gap,
                    "Its operator follows \"Upgrading\" in docs/operations.md. Until then, audits"
                        + " that need both nodes may be incomplete."))
        .toList();
  }

  /** Even a sync that changes nothing makes a version. */
  private Optional<Problem> stoppedFeed(Snapshot latest, Instant since) {
    if (latest.lastWrite() == 0 && started.isBefore(since)) {
      return Optional.of(
          new Problem(
              "feed_stopped",
              "nothing has ever been loaded",
              "Install the rules, and run `peerlog sync` each night, as docs/feed.md says."));
    }
    long writtenAtMillis = latest.servedMillis();
    boolean isSilent = writtenAtMillis > 0 && writtenAtMillis <= since.toEpochMilli();
    return isSilent
        ? Optional.of(
            new Problem(
                "feed_stopped",
                "the feed seems to have stopped: nothing has been loaded since version %d, of %s or earlier"
                    .formatted(latest.lastWrite(), LocalDate.ofInstant(since, ZoneOffset.UTC)),
                "Check the job that runs `peerlog sync`. If you load less often, say so with"
                    + " --stale-after."))
        : Optional.empty();
  }
}

package org.peerlog.peer.copy;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.replication.CopyState;
import org.peerlog.peer.replication.Status;
import org.peerlog.peer.replication.UnavailableException;

/** Replication's metrics: totals for the node, and a gauge for each copy. */
final class CopyMeters {
  final Counter bytesSent;
  final Counter bytesReceived;
  final Counter framesRejected;
  final Counter reconciliations;
  final Counter checkpoints;
  final Counter rebuilds;

  private final MeterRegistry registry;
  private final Map<Copy, Meter> watched = new ConcurrentHashMap<>();
  private final Map<Copy, List<Lag>> lags = new ConcurrentHashMap<>();
  private final Timer acknowledged;
  private final Timer refused;
  private final Timer unavailable;

  CopyMeters(MeterRegistry registry, Supplier<Collection<Copy>> copies) {
    this.registry = registry;
    bytesSent = counter("sent.bytes", "Bytes sent to partners");
    bytesReceived = counter("received.bytes", "Bytes received from partners");
    framesRejected = counter("rejected.frames", "Frames that were malformed, or not a partner's");
    reconciliations = counter("meetings", "Times that a copy came into step with its partner");
    checkpoints = counter("checkpoints", "Catch-ups that needed a whole checkpoint from this node");
    rebuilds = counter("rebuilds", "Times that a copy's store was found corrupt and set aside");
    acknowledged = writes("acknowledged");
    refused = writes("refused");
    unavailable = writes("unavailable");
    for (CopyState state : CopyState.values()) {
      Gauge.builder("peerlog.copies", () -> count(copies, status -> status.state() == state))
          .description("Copies on this node")
          .tag("state", state.label())
          .register(registry);
    }
    Gauge.builder("peerlog.copies.unpaired", () -> count(copies, status -> !status.paired()))
        .description("Copies that are out of step with their partner, so the peer takes no writes")
        .register(registry);
    Gauge.builder(
            "peerlog.copies.lacking.writes",
            () -> count(copies, status -> !status.lostWrites().isEmpty()))
        .description("Copies that lack acknowledged writes, and wait for a disk or for the owner")
        .register(registry);
  }

  /** Metrics need no token, so there is no gauge of the version: it tells how busy a member is. */
  void watch(Copy copy) {
    lags.put(copy, List.of());
    watched.put(
        copy,
        Gauge.builder("peerlog.copy.paired", () -> copy.status().paired() ? 1 : 0)
            .description("1 while in step")
            .tag("peer", HostedCopy.nameOf(copy.peer()))
            .register(registry));
  }

  /** Only a primary with two replicas can leave one behind. */
  void changed(HostedCopy copy, Status next) {
    List<Status.OtherCopy> replicas = next.others().size() > 1 ? next.others() : List.of();
    List<Lag> known = lags.get(copy);
    if (known != null && !areFor(known, replicas)) {
      known =
          lags.computeIfPresent(
              copy,
              (_, former) -> {
                former.forEach(lag -> registry.remove(lag.gauge));
                return replicas.stream().map(replica -> new Lag(copy, replica.node())).toList();
              });
    }
    for (int i = 0; known != null && i < known.size(); i++) {
      known.get(i).note(replicas.get(i));
    }
  }

  private static boolean areFor(List<Lag> known, List<Status.OtherCopy> replicas) {
    return known.size() == replicas.size()
        && (known.isEmpty()
            || (known.getFirst().node == replicas.getFirst().node()
                && known.getLast().node == replicas.getLast().node()));
  }

  /** In whole seconds, since versions or shorter times would show each write. */
  private final class Lag {
    private static final long LEVEL = Long.MIN_VALUE;

    final int node;
    final Meter gauge;
    private final AtomicLong sinceNanos = new AtomicLong(System.nanoTime());
    private Status.@Nullable Contact last;

    Lag(HostedCopy copy, int node) {
      this.node = node;
      gauge =
          Gauge.builder("peerlog.replica.lag", this::seconds)
              .description(
                  "For how long a replica has been out of step, or has left writes unconfirmed")
              .baseUnit("seconds")
              .tag("peer", HostedCopy.nameOf(copy.peer()))
              .tag("replica", copy.assignment().nameOfNode().apply(node))
              .register(registry);
    }

    void note(Status.OtherCopy replica) {
      if (replica.paired() && replica.versionsBehind() == 0) {
        sinceNanos.set(LEVEL);
      } else if (sinceNanos.get() == LEVEL
          || (replica.paired() && !Objects.equals(last, replica.contact()))) {
        sinceNanos.set(System.nanoTime());
      }
      last = replica.contact();
    }

    private double seconds() {
      long since = sinceNanos.get();
      return since == LEVEL
          ? 0
          : (double) TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - since);
    }
  }

  void forget(Copy copy) {
    if (lags.remove(copy) instanceof List<Lag> former) {
      former.forEach(lag -> registry.remove(lag.gauge));
    }
    Meter gauge = watched.remove(copy);
    if (gauge != null) {
      registry.remove(gauge);
    }
  }

  void wrote(long nanos, @Nullable Throwable failure) {
    Timer outcome =
        switch (failure) {
          case null -> acknowledged;
          case UnavailableException _ -> unavailable;
          default -> refused;
        };
    outcome.record(nanos, TimeUnit.NANOSECONDS);
  }

  private Counter counter(String name, String description) {
    return Counter.builder("peerlog.replication." + name)
        .description(description)
        .register(registry);
  }

  private Timer writes(String outcome) {
    return Timer.builder("peerlog.replication.writes")
        .description("From a write's arrival at the primary to its outcome")
        .tag("outcome", outcome)
        .register(registry);
  }

  private static long count(Supplier<Collection<Copy>> copies, Predicate<Status> wanted) {
    return copies.get().stream().map(Copy::status).filter(wanted).count();
  }
}

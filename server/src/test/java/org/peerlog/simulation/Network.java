package org.peerlog.simulation;

import static org.peerlog.simulation.Scheduler.MICROSECOND;
import static org.peerlog.simulation.Scheduler.MILLISECOND;
import static org.peerlog.simulation.Scheduler.SECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.simulation.workload.Dice;

/**
 * Carries frames between nodes, and is as unkind as {@link Links} allows: the sender of a lost
 * frame hears of it, but perhaps only when it probes. It is unkinder too, in that it duplicates and
 * reorders frames, which must never change an answer.
 */
final class Network {
  /** Later than a node remembers that a query is over. */
  static final long LATEST_ECHO = 8 * SECOND;

  private static final int NO_KEY = -1;

  private record Ends(int from, int to) {}

  /** One direction between two nodes. */
  final class Link {
    private final SimulatedNode from;
    private final SimulatedNode to;
    private final int slowness = dice.chance(slowShare) ? dice.between(2, 8) : 1;

    /** How many faults now cut or congest it. */
    int cuts;

    int congestions;

    /** Frames may have been lost, and the sender has not been told. */
    private boolean broken;

    /** The sender last heard that it is lost. */
    private boolean down;

    private final Suspicion suspicion;

    private boolean used;
    private boolean probing;
    private long lastArrival;

    /** The receiver's incarnation when it last gave the sender a key for seals. */
    private int key;

    /** How many more times each may be opened. */
    private final Map<ByteBuffer, Integer> unopened = new HashMap<>();

    private Link(SimulatedNode from, SimulatedNode to) {
      this.from = from;
      this.to = to;
      suspicion = new Suspicion(from, to, () -> down, this::answers, doubts);
      key = keys.chance(keylessShare) ? NO_KEY : keys.chance(0.5) ? to.incarnation() : 0;
    }

    byte @Nullable [] seal(long context, byte[] contents) {
      wiretap.calls.sealed(from.id, contents, scheduler.now());
      if (key == NO_KEY) {
        return null;
      }
      byte[] sealed = new ByteWriter(64).putLong(stamp(key, context)).putBytes(contents).toArray();
      if (keyWatch != null) {
        keyWatch.onSealed(to.id, sealed);
      }
      if (sealsOpenOnce) {
        unopened.merge(ByteBuffer.wrap(sealed.clone()), 1, Integer::sum);
      }
      return sealed;
    }

    byte @Nullable [] open(long context, byte[] sealed) {
      var in = new ByteReader(sealed);
      if (in.getLong() == stamp(to.incarnation(), context) && mayOpen(sealed)) {
        return in.getBytes();
      }
      wiretap.countUnopened();
      return null;
    }

    private boolean mayOpen(byte[] sealed) {
      var bytes = ByteBuffer.wrap(sealed);
      int left = unopened.getOrDefault(bytes, 0);
      unopened.replace(bytes, Math.max(0, left - 1));
      return left > 0 || !sealsOpenOnce;
    }

    private long stamp(int incarnation, long context) {
      return context + Objects.hash(from.id, to.id, incarnation);
    }

    private void exchangeKeys() {
      key = to.incarnation();
      link(to.id, from.id).key = from.incarnation();
    }

    void send(byte[] honest) {
      byte[] sent = heightLies == null ? honest : heightLies.onSend(from.id, honest);
      byte[] frame = liar == null ? sent : liar.onSend(from.id, to.id, sent);
      used = true;
      if (keyWatch != null) {
        keyWatch.onFrame(to.id, frame);
      }
      Wiretap.Passage passage = wiretap.sent(from.id, to.id, frame);
      if (dice.chance(lossRate) || (down && dice.chance(0.5))) {
        drop();
        return;
      }
      long arrival = scheduler.now() + slowness * delay();
      lastArrival = reorders ? arrival : Math.max(arrival, lastArrival);
      latestArrival = Math.max(latestArrival, lastArrival);
      passage.arrivesAt(lastArrival);
      carry(frame, passage, lastArrival - scheduler.now());
      if (dice.chance(duplicateRate)) {
        carry(frame, passage, lastArrival - scheduler.now() + echo());
      }
    }

    private void carry(byte[] frame, Wiretap.Passage passage, long delay) {
      int sender = from.incarnation();
      int receiver = to.incarnation();
      carried++;
      scheduler.after(
          delay,
          () -> {
            carried--;
            if (cuts == 0 && to.isUp() && to.incarnation() == receiver) {
              // A connection has two ends, so the receiver can find out if the sender is gone.
              Link back = link(to.id, from.id);
              back.used = true;
              back.broken |= from.incarnation() != sender;
              byte[] received = liar != null && liar.node == to.id ? liar.onReceive(frame) : frame;
              to.receive(from.id, received.clone(), passage::arrived);
            } else if (from.incarnation() == sender) {
              drop();
            }
          });
    }

    void probe() {
      used = true;
      if (!probing) {
        probing = true;
        suspicion.consider(patience, falseAlarmRate);
        from.later(
            patience,
            () -> {
              probing = false;
              if (broken || down || !answers()) {
                lose();
              } else {
                exchangeKeys();
              }
            });
      }
    }

    private void drop() {
      broken = true;
      if (down || dice.chance(promptness)) {
        from.later(dice.magnitude(latency, patience), this::loseIfBroken);
      }
    }

    private void loseIfBroken() {
      if (broken) {
        lose();
      }
    }

    private void lose() {
      scheduler.trace(() -> "n" + from.id + " hears that n" + to.id + " is lost");
      broken = false;
      from.suspect = true;
      to.suspect = true;
      suspicion.forget();
      from.lost(to.id);
      if (!down) {
        down = true;
        redial();
        // The connection is gone for the other end too, which may find out now or later.
        Link back = link(to.id, from.id);
        if (to.isUp() && !back.down && dice.chance(0.5)) {
          back.drop();
        }
      }
    }

    private void redial() {
      from.later(
          dice.magnitude(5 * MILLISECOND, 500 * MILLISECOND),
          () -> {
            if (!answers()) {
              redial();
              return;
            }
            loseIfBroken();
            exchangeKeys();
            down = false;
            scheduler.trace(() -> "n" + from.id + " hears that n" + to.id + " is restored");
            from.restored(to.id);
          });
    }

    boolean isLongSilent() {
      return suspicion.isLasting();
    }

    boolean answers() {
      return to.isRunning() && cuts == 0 && link(to.id, from.id).cuts == 0;
    }
  }

  final List<SimulatedNode> nodes = new ArrayList<>();
  long latency;

  /** By when every frame that has been sent so far will have arrived once. */
  long latestArrival;

  double lossRate;
  @Nullable Liar liar;
  @Nullable HeightLies heightLies;
  @Nullable KeyWatch keyWatch;

  private final Scheduler scheduler;
  final Wiretap wiretap;

  /** As real ones do, so that the copy in a duplicated frame is of no use. */
  boolean sealsOpenOnce;

  private final Dice dice;
  private final Dice doubts;
  private final Dice keys;
  private final double falseAlarmRate;
  private final Map<Ends, Link> links = new LinkedHashMap<>();
  private final boolean reorders;
  private final double duplicateRate;
  private final double stragglerRate;
  private final double slowShare;
  private final double keylessShare;
  private final double promptness;
  private final long patience;
  private int carried;

  /**
   * @param extras for suspicion and keys, so that a seed draws all else as it would without them
   */
  Network(Scheduler scheduler, Wiretap wiretap, Dice dice, Dice extras) {
    this.scheduler = scheduler;
    this.wiretap = wiretap;
    this.dice = dice;
    this.doubts = extras.split();
    this.keys = extras.split();
    falseAlarmRate = doubts.pick(0, 0, 5, 30) / 100.0;
    latency = dice.magnitude(10 * MICROSECOND, 2 * MILLISECOND);
    reorders = dice.chance(0.7);
    duplicateRate = dice.pick(0, 0, 2, 10, 40) / 100.0;
    stragglerRate = dice.pick(0, 0, 1, 5) / 100.0;
    slowShare = dice.pick(0, 10, 30) / 100.0;
    keylessShare = keys.pick(0, 0, 30, 100) / 100.0;
    promptness = dice.pick(0, 30, 100) / 100.0;
    patience = dice.magnitude(20 * MILLISECOND, 800 * MILLISECOND);
  }

  Link link(int from, int to) {
    return links.computeIfAbsent(new Ends(from, to), _ -> new Link(nodes.get(from), nodes.get(to)));
  }

  /**
   * Its connections are gone. A killed process closes them; a machine that loses power does not.
   */
  void crashed(SimulatedNode node, boolean silently) {
    for (Link link : List.copyOf(links.values())) {
      if (link.from.id == node.id) {
        link.used = false;
        link.broken = false;
        link.down = false;
        link.probing = false;
        link.suspicion.forget();
      } else if (link.to.id == node.id && link.used) {
        link.broken = true;
        if (!silently) {
          link.from.later(delay(), link::loseIfBroken);
        }
      }
    }
  }

  /** What all the nodes have learned about paths. */
  List<org.peerlog.datalog.engine.path.Link> links() {
    return nodes.stream().flatMap(node -> node.hints().links().stream()).toList();
  }

  Set<Integer> nodesWithCuts() {
    return links.values().stream()
        .filter(link -> link.cuts > 0)
        .flatMap(link -> Stream.of(link.from.id, link.to.id))
        .collect(Collectors.toSet());
  }

  boolean isQuiet() {
    return carried == 0;
  }

  private long echo() {
    return dice.chance(0.02) ? dice.below(LATEST_ECHO) : dice.magnitude(1, 200 * MILLISECOND);
  }

  private long delay() {
    return dice.chance(stragglerRate)
        ? dice.magnitude(latency, 30 * latency)
        : latency / 2 + dice.below(latency);
  }
}

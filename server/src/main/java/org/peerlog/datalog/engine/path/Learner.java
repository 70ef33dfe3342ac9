package org.peerlog.datalog.engine.path;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.ProbeStarts;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.value.ByteReader;

/**
 * All of a node's learning of paths: its {@link Prober} finds loops, and its {@link Mapper} maps
 * them. The mapper goes first, since a loop that has been found is worth more than the search.
 */
public final class Learner {
  private final MappingContext context;
  private final CallReader reader;
  private final Mapper mapper;
  private final @Nullable Prober prober;

  /**
   * @param isOnlyOne false at the node's other engines, which stay idle
   */
  public Learner(Hints hints, MappingContext context, boolean isOnlyOne) {
    this.context = context;
    reader = new CallReader(hints.settings(), context);
    var pace = new Pace(hints, context);
    mapper = new Mapper(hints, context, reader, pace);
    prober =
        isOnlyOne && hints.settings().probes() instanceof ProbeStarts starts
            ? new Prober(hints, starts, context, reader, mapper, pace)
            : null;
  }

  /** A frame has only probes, or none. */
  public void receive(int sender, Message.Mapping frame) {
    byte[] steps = frame.steps();
    if (steps.length == 0 || steps[0] != MappingStep.PROBE) {
      mapper.receive(sender, frame);
    } else if (prober != null) {
      var in = new ByteReader(steps);
      while (MappingStep.next(in) instanceof MappingStep.Probe probe) {
        prober.receive(sender, probe);
      }
    }
  }

  /** When it next has work, which may be in the past, or {@link Long#MAX_VALUE}. */
  public long wakesAt() {
    long next = Math.min(mapper.wakesAt(), reader.logAt());
    return prober == null ? next : Math.min(next, prober.wakesAt());
  }

  /** Works for one slice. If that throws, only the step in hand is lost. */
  public void work() {
    long now = context.nowMillis();
    reader.logIfDue(now);
    if (mapper.wakesAt() <= now) {
      mapper.work();
    } else if (prober != null) {
      prober.work();
    }
  }

  /**
   * A query's frame is leaving for that node, and the probes that have waited for it may go too.
   */
  public void sendAlong(int node) {
    if (prober != null) {
      prober.sendAlong(node);
    }
  }

  /** The disclosure log and the hints get all that they lack. */
  public void stop() {
    reader.logIfDue(Long.MAX_VALUE);
    mapper.stop();
  }
}

package org.peerlog.engine.path;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.SubgoalId;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Dates;

/** Makes well-formed steps of walks that no honest node would send. */
public final class WalkForgeries {
  private WalkForgeries() {}

  /** Asks that the chain below that call be mapped. */
  public static Message.Walk mappingOf(int caller, Call call) {
    var out = new ByteWriter(64);
    new WalkStep.Visit(caller, call, Dates.TODAY, WalkStep.Visit.MAP_AT_ONCE, 1, null).writeTo(out);
    return new Message.Walk(out.toArray());
  }

  /**
   * The same steps, but with false ids and false paths. Visits are left out.
   *
   * @param otherId gives the id of another subgoal at the same peer
   */
  public static Message.Walk falsify(
      Message.Walk honest, ToLongFunction<Call> otherId, Supplier<List<SubgoalId>> falsePath) {
    var out = new ByteWriter(256);
    for (var in = new ByteReader(honest.steps()); in.remaining() > 0; ) {
      switch (WalkStep.readFrom(in)) {
        case WalkStep.Visit _ -> {}
        case WalkStep.Beyond(long callerId, Call call, List<SubgoalId> _) -> {
          var path =
              new ArrayList<>(List.of(new SubgoalId(call.peer(), otherId.applyAsLong(call))));
          path.addAll(falsePath.get());
          new WalkStep.Beyond(callerId, call, path).writeTo(out);
        }
        case WalkStep.Copy(Link link) -> {
          var successors = new LinkedHashMap<>(link.successors());
          successors.replaceAll((call, _) -> otherId.applyAsLong(call));
          new WalkStep.Copy(
                  new Link(link.id(), link.subgoal(), successors, link.path(), link.backoff()))
              .writeTo(out);
        }
      }
    }
    return new Message.Walk(out.toArray());
  }
}

package org.peerlog.datalog.engine.path;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;

/** Makes well-formed steps of mappings that no honest node would send. */
public final class MappingForgeries {
  private MappingForgeries() {}

  /** Asks that the chain below that call be mapped. */
  public static Message.Mapping mappingOf(int caller, Call call) {
    var out = new ByteWriter(64);
    new MappingStep.Visit(caller, call, Dates.TODAY, 0, 1, null).writeTo(out);
    return new Message.Mapping(out.toArray());
  }

  /** As if the caller had begun it, but for any part. */
  public static Message.Mapping probe(int caller, int peer, Row binding) {
    var out = new ByteWriter(64);
    new MappingStep.Probe(caller, peer, binding, 1, 1).writeTo(out);
    return new Message.Mapping(out.toArray());
  }

  /**
   * The same steps, but with false keys and false paths. Visits are left out.
   *
   * @param otherKey gives the key of another subgoal at the same peer
   */
  public static Message.Mapping falsify(
      Message.Mapping honest,
      Function<Call, LinkKey> otherKey,
      Supplier<List<SubgoalId>> falsePath) {
    var out = new ByteWriter(256);
    for (var in = new ByteReader(honest.steps()); in.remaining() > 0; ) {
      switch (MappingStep.readFrom(in)) {
        case MappingStep.Visit _, MappingStep.Probe _ -> {}
        case MappingStep.Beyond reply ->
            new MappingStep.Beyond(
                    reply.callerId(),
                    reply.call(),
                    Integer.MAX_VALUE,
                    otherKey.apply(reply.call()),
                    falsePath.get())
                .writeTo(out);
        case MappingStep.Copy(Link link) -> {
          var successors = new LinkedHashMap<>(link.successors());
          successors.replaceAll((call, _) -> otherKey.apply(call));
          new MappingStep.Copy(
                  new Link(
                      link.key(),
                      link.subgoal(),
                      successors,
                      0,
                      link.path(),
                      link.backoff(),
                      link.mappedIn()))
              .writeTo(out);
        }
      }
    }
    return new Message.Mapping(out.toArray());
  }
}

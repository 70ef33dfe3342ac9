package org.peerlog.datalog.engine.path;

import java.util.List;
import java.util.Random;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;

/** Frames for the fuzzer's hostile member. It is in this package because their classes are. */
public final class HostileMappingFrames {
  private HostileMappingFrames() {}

  /** Each call is visited at any depth, by a new walk or a new mapping. */
  public static Message visits(int caller, List<Call> calls, Date today, Random random) {
    var out = new ByteWriter(256);
    for (Call call : calls) {
      Long callerId = random.nextBoolean() ? random.nextLong() : null;
      new MappingStep.Visit(caller, call, today, random.nextInt(64), random.nextLong(), callerId)
          .writeTo(out);
    }
    return new Message.Mapping(out.toArray());
  }

  /** Decodes every step, as a node does. */
  public static void decode(Message.Mapping walk) {
    var in = new ByteReader(walk.steps());
    while (in.remaining() > 0) {
      MappingStep.readFrom(in);
    }
  }
}

package org.peerlog.acceptance.abuse;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.TreeSet;
import org.peerlog.datalog.engine.path.HostileMappingFrames;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.BatchReader;
import org.peerlog.datalog.engine.wire.CallHeaders;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.access.HostileKeyringFrames;
import org.peerlog.peer.mesh.socket.Frame;
import org.peerlog.peer.replication.HostileReplicationFrames;

/**
 * Decodes the frames that a Python attack has sent, with the server's own codecs. A node drops a
 * frame that it can't parse, so an attack in an outdated format would otherwise seem to be
 * withstood. See acceptance/cases/security/frames.py, which writes this program's input.
 */
public final class FrameCheck {
  /** What comes before the type, which includes notes on load that are added after encoding. */
  private static final int QUERY_HEADER_BYTES =
      new Codec().encode(new Message.Finish(0, 0)).length - 1;

  private static final Batch IGNORING =
      (Batch)
          Proxy.newProxyInstance(
              Batch.class.getClassLoader(), new Class<?>[] {Batch.class}, (_, _, _) -> null);

  private FrameCheck() {}

  /** Prints one line for each distinct problem, and nothing if there is none. */
  static void main() throws IOException {
    var in = new DataInputStream(new BufferedInputStream(System.in));
    var problems = new TreeSet<String>();
    for (int left = in.readInt(); left > 0; left--) {
      Lane lane = Lane.valueOf(in.readUTF());
      Frame.Kind kind = Frame.Kind.valueOf(in.readUTF());
      int code = in.readInt();
      String meant = in.readUTF();
      byte[] frame = in.readNBytes(in.readInt());
      try {
        require(kind.code == code, "the kind " + kind + " has another code");
        if (kind == Frame.Kind.DATA) {
          decode(lane, meant, frame);
        }
      } catch (MalformedException e) {
        problems.add("%s %s: %s".formatted(lane, meant, e.getMessage()));
      }
    }
    problems.forEach(System.out::println);
  }

  private static void decode(Lane lane, String meant, byte[] frame) {
    switch (lane) {
      case QUERY -> decodeQuery(meant, frame);
      case REPLICATION -> HostileReplicationFrames.decode(frame);
      case ACCESS -> require(HostileKeyringFrames.isWellSigned(frame), "its signature is wrong");
    }
  }

  private static void decodeQuery(String meant, byte[] frame) {
    Message message = Codec.decode(frame);
    String taken = message.getClass().getName();
    require(taken.contains(meant), "it is taken for " + taken);
    byte[] again = new Codec().encode(message);
    require(
        Arrays.equals(
            frame, QUERY_HEADER_BYTES, frame.length, again, QUERY_HEADER_BYTES, again.length),
        "a node would write that message differently");
    if (message instanceof Message.Opening opening && opening.terms().length > 0) {
      Terms.decode(opening.terms());
    }
    switch (message) {
      case Message.Work work -> decodeBatch(work.batch());
      case Message.Report report -> decodeBatch(report.batch());
      case Message.Mapping walk -> HostileMappingFrames.decode(walk);
      default -> {}
    }
  }

  private static void decodeBatch(byte[] batch) {
    try (MemoryAccount memory = new MemoryBudget(1L << 40).open(new Asker(0, ""))) {
      BatchReader.read(batch, new CallHeaders(memory), IGNORING);
    }
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedException(problem);
    }
  }
}

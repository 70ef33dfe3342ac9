package org.peerlog.peer.replication;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.replication.SimulatedStore.Image;

/**
 * Stops a catch-up at any step, and then sends its copies any messages as part of that
 * reconciliation. Nothing but a {@link MalformedException} may come of it. Run it with {@code
 * tools/fuzz}.
 */
public final class ReplicatorFuzzer {
  private ReplicatorFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    var in = new ByteReader(input);
    try {
      int choices = in.getByte();
      var pair = new Pair((choices & 1) == 0 ? 0 : 1000);
      pair.save("a long write", "another one", "and a third");
      pair.restart((choices & 2) == 0 ? pair.primary : pair.replica, Image.EMPTY);
      pair.runUntil(() -> Pair.isSending(pair.primary, ReplicationMessage.Hello.class));
      long reconciliation =
          ReplicationFrame.decode(pair.primary.inFlight.element()).reconciliation();
      int[] steps = {choices >> 3};
      pair.runUntil(() -> steps[0]-- == 0);

      while (in.remaining() > 0) {
        SimulatedNode victim = in.getByte() % 2 == 0 ? pair.primary : pair.replica;
        byte[] message = in.getBytes();
        var frame =
            new ByteWriter(64)
                .putBytes(SimulatedNode.PEER.utf8())
                .putLong(reconciliation)
                .putRaw(message, 0, message.length);
        victim.receive(frame.toArray());
        victim.flush();
      }
      pair.settle();
    } catch (MalformedException _) {
      // As it should be.
    }
  }
}

package org.peerlog.datalog.engine;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.transport.Seals;

/**
 * Seals that check the two ends and the context, but neither hide nor guard the contents. So a test
 * can search a sealed batch, and can damage it as its sender could have.
 */
public record ClearSeals(int self) implements Seals {
  @Override
  public byte[] seal(int node, long context, byte[] contents) {
    return ByteBuffer.allocate(Integer.BYTES + contents.length)
        .putInt(stamp(self, node, context))
        .put(contents)
        .array();
  }

  @Override
  public byte @Nullable [] open(int node, long context, byte[] sealed) {
    return sealed.length >= Integer.BYTES
            && ByteBuffer.wrap(sealed).getInt() == stamp(node, self, context)
        ? Arrays.copyOfRange(sealed, Integer.BYTES, sealed.length)
        : null;
  }

  private static int stamp(int from, int to, long context) {
    return Arrays.hashCode(new long[] {from, to, context});
  }
}

package org.peerlog.datalog.transport;

import org.jspecify.annotations.Nullable;

/**
 * Lets bytes for one node travel by way of another, which can neither read nor alter them. Any
 * thread may call.
 */
public interface Seals {
  /** Has no keys, so everything travels directly. */
  Seals NONE =
      new Seals() {
        @Override
        public byte @Nullable [] seal(int node, long context, byte[] contents) {
          return null;
        }

        @Override
        public byte @Nullable [] open(int node, long context, byte[] sealed) {
          return null;
        }
      };

  /**
   * Null if that node has given us no key yet.
   *
   * @param context must be the same at the opening
   */
  byte @Nullable [] seal(int node, long context, byte[] contents);

  /**
   * Null unless that node sealed it, for this process and with this context. It may also be null if
   * it has been opened before, or was held back for very long.
   */
  byte @Nullable [] open(int node, long context, byte[] sealed);
}

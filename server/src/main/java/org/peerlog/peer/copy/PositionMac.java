package org.peerlog.peer.copy;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import org.peerlog.datalog.value.Text;

/**
 * Computes the codes by which a primary later recognises a version as a primary's own: HMAC-SHA256
 * under its node's secret or a key from the owner, cut to 64 bits. One thread at a time.
 */
final class PositionMac {
  private final Mac mac;
  private final byte[] peer;

  PositionMac(SecretKey secret, Text peer) {
    this.peer = peer.utf8();
    try {
      mac = Mac.getInstance(secret.getAlgorithm());
      mac.init(secret);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks " + secret.getAlgorithm(), e);
    }
  }

  /** For {@link Witnesses}. No peer's name has a zero byte, so this is no entry's code. */
  long ofNote(long version, long epoch, long placedAtMillis) {
    mac.update(
        ByteBuffer.allocate(3 * Long.BYTES + 1)
            .putLong(version)
            .putLong(epoch)
            .putLong(placedAtMillis)
            .array());
    return ByteBuffer.wrap(mac.doFinal(peer)).getLong();
  }

  /** For an order to forget. No placement's time is negative, so this is no note's code. */
  long ofOrder(long before, long code) {
    return ofNote(before, code, -1);
  }

  long of(long version, long epoch) {
    mac.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(version).putLong(epoch).array());
    return ByteBuffer.wrap(mac.doFinal(peer)).getLong();
  }
}

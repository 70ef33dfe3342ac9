package org.peerlog.transport.netty;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.peerlog.transport.netty.socket.Frame;
import org.peerlog.value.MalformedException;

/**
 * One link's keys for {@link Seals}, with AES-GCM. The end that will open makes the key, so that
 * nothing sealed can arrive before it, and sends it over each new connection. Keys outlive the
 * connection: a cut between the two ends need not stop what travels by way of a third.
 *
 * <p>Invariant: a key is sent once, so only one counter ever makes nonces for it.
 */
final class SealKeys {
  private static final int KEY_BYTES = 16;
  private static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final ThreadLocal<Cipher> CIPHER = ThreadLocal.withInitial(SealKeys::newCipher);

  private record Sealing(SecretKey key, AtomicLong nonces) {}

  private volatile @Nullable Sealing sealing;

  /** The newest, then the one before, under which something may still be on its way. */
  private volatile List<SecretKey> opening = List.of();

  /** A fresh key, for the other end. */
  Frame issue() {
    var bytes = new byte[KEY_BYTES];
    RANDOM.nextBytes(bytes);
    opening = Stream.concat(Stream.of(key(bytes)), opening.stream()).limit(2).toList();
    return new Frame(Frame.Kind.SEAL_KEY, bytes);
  }

  void accept(Frame issued) {
    if (issued.payload().length != KEY_BYTES) {
      throw new MalformedException("a key of the wrong length");
    }
    // Not from 0: a hostile end may issue one key twice, and the JDK refuses to repeat a nonce.
    sealing = new Sealing(key(issued.payload()), new AtomicLong(RANDOM.nextLong()));
  }

  byte @Nullable [] seal(long context, byte[] contents) {
    Sealing current = sealing;
    if (current == null) {
      return null;
    }
    long nonce = current.nonces.getAndIncrement();
    var sealed = ByteBuffer.allocate(Long.BYTES + contents.length + TAG_BYTES).putLong(nonce);
    try {
      cipher(Cipher.ENCRYPT_MODE, current.key, nonce, context)
          .doFinal(contents, 0, contents.length, sealed.array(), Long.BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed", e);
    }
    return sealed.array();
  }

  byte @Nullable [] open(long context, byte[] sealed) {
    if (sealed.length < Long.BYTES + TAG_BYTES) {
      return null;
    }
    long nonce = ByteBuffer.wrap(sealed).getLong();
    for (SecretKey key : opening) {
      try {
        return cipher(Cipher.DECRYPT_MODE, key, nonce, context)
            .doFinal(sealed, Long.BYTES, sealed.length - Long.BYTES);
      } catch (AEADBadTagException _) {
        // The older key may yet fit.
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("AES-GCM failed", e);
      }
    }
    return null;
  }

  private static Cipher cipher(int mode, SecretKey key, long nonce, long context)
      throws GeneralSecurityException {
    Cipher cipher = CIPHER.get();
    byte[] iv = ByteBuffer.allocate(NONCE_BYTES).putLong(nonce).array();
    cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, iv));
    cipher.updateAAD(ByteBuffer.allocate(Long.BYTES).putLong(context).array());
    return cipher;
  }

  private static SecretKey key(byte[] bytes) {
    return new SecretKeySpec(bytes, "AES");
  }

  private static Cipher newCipher() {
    try {
      return Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks AES-GCM", e);
    }
  }
}

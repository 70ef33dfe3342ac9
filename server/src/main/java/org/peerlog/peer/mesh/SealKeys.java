package org.peerlog.peer.mesh;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.mesh.socket.Frame;

/**
 * One link's keys for {@link Seals}, with AES-GCM. The end that will open makes the key, so that
 * nothing sealed can arrive before it, and sends it over each new connection. Keys outlive the
 * connection: a cut between the two ends need not stop what travels by way of a third.
 *
 * <p>Invariant: a key is sent once, so only one counter ever makes nonces for it. What was sealed
 * opens at most once, or whoever carries it could have a call answered afresh at any time.
 */
final class SealKeys {
  private static final int KEY_BYTES = 16;
  private static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A batch no longer opens once one that was sealed so many later has been opened. */
  static final int REPLAY_WINDOW = 1 << 14;

  private volatile @Nullable Key sealing;

  /** The newest, then the one before, under which something may still be on its way. */
  private volatile List<Key> opening = List.of();

  /** A fresh key, for the other end. */
  Frame issue() {
    var bytes = new byte[KEY_BYTES];
    RANDOM.nextBytes(bytes);
    opening = Stream.concat(Stream.of(new Key(bytes)), opening.stream()).limit(2).toList();
    return new Frame(Frame.Kind.SEAL_KEY, bytes);
  }

  void accept(Frame issued) {
    if (issued.payload().length != KEY_BYTES) {
      throw new MalformedException("a key of the wrong length");
    }
    sealing = new Key(issued.payload());
  }

  byte @Nullable [] seal(long context, byte[] contents) {
    try {
      return sealing instanceof Key key ? key.seal(context, contents) : null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM failed", e);
    }
  }

  byte @Nullable [] open(long context, byte[] sealed) {
    if (sealed.length < Long.BYTES + TAG_BYTES) {
      return null;
    }
    for (Key key : opening) {
      try {
        return key.open(context, sealed);
      } catch (AEADBadTagException _) {
        // The older key may yet fit.
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("AES-GCM failed", e);
      }
    }
    return null;
  }

  /** Has a cipher of its own, since a shared one would expand the key again for each batch. */
  private static final class Key {
    private final SecretKey key;
    private @Nullable Cipher cipher;

    /** Not from 0: a hostile end may issue one key twice. */
    private long nextNonce = RANDOM.nextLong();

    /** Which nonces have been opened, of the window that ends at {@link #newestOpened}. */
    private final BitSet opened = new BitSet(0);

    private long newestOpened;

    Key(byte[] bytes) {
      key = new SecretKeySpec(bytes, "AES");
    }

    synchronized byte[] seal(long context, byte[] contents) throws GeneralSecurityException {
      long nonce = nextNonce++;
      var sealed = ByteBuffer.allocate(Long.BYTES + contents.length + TAG_BYTES).putLong(nonce);
      prepare(Cipher.ENCRYPT_MODE, nonce, context)
          .doFinal(contents, 0, contents.length, sealed.array(), Long.BYTES);
      return sealed.array();
    }

    synchronized byte @Nullable [] open(long context, byte[] sealed)
        throws GeneralSecurityException {
      long nonce = ByteBuffer.wrap(sealed).getLong();
      byte[] contents =
          prepare(Cipher.DECRYPT_MODE, nonce, context)
              .doFinal(sealed, Long.BYTES, sealed.length - Long.BYTES);
      return isFirstUse(nonce) ? contents : null;
    }

    /** Nonces count up from anywhere, and may wrap round, so only their differences matter. */
    private boolean isFirstUse(long nonce) {
      long ahead = opened.isEmpty() ? REPLAY_WINDOW : nonce - newestOpened;
      int place = Math.floorMod(nonce, REPLAY_WINDOW);
      if (ahead > 0) {
        for (long back = Math.min(ahead, REPLAY_WINDOW) - 1; back > 0; back--) {
          opened.clear(Math.floorMod(nonce - back, REPLAY_WINDOW));
        }
        newestOpened = nonce;
      } else if (ahead <= -REPLAY_WINDOW || opened.get(place)) {
        return false;
      }
      opened.set(place);
      return true;
    }

    private Cipher prepare(int mode, long nonce, long context) throws GeneralSecurityException {
      if (cipher == null) {
        cipher = Cipher.getInstance("AES/GCM/NoPadding");
      }
      byte[] iv = ByteBuffer.allocate(NONCE_BYTES).putLong(nonce).array();
      cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, iv));
      cipher.updateAAD(ByteBuffer.allocate(Long.BYTES).putLong(context).array());
      return cipher;
    }
  }
}

package org.peerlog.peer.trust;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.interfaces.ECPrivateKey;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import javax.crypto.KeyAgreement;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.peerlog.datalog.directory.CodeKeys;

/**
 * The cryptography of a {@link KeyHandover}. The owner derives each key from its own private key,
 * and so stores none. It wraps one by RFC 3394, under what ECDH gives it and that node alone.
 */
public final class KeyWrapping {
  private static final String MAC = "HmacSHA256";

  /** Wrapped, it is as long as a fingerprint. */
  private static final int KEY_BYTES = 24;

  private KeyWrapping() {}

  /** In hexadecimal. */
  public static String wrap(PrivateKey owner, PublicKey node, String name) {
    byte[] scalar = ((ECPrivateKey) owner).getS().toByteArray();
    byte[] key = Keys.derive(scalar, "peerlog code key " + name, KEY_BYTES);
    try {
      return HexFormat.of().formatHex(cipher(Cipher.ENCRYPT_MODE, owner, node).doFinal(key));
    } catch (GeneralSecurityException e) {
      throw new TrustException("a node's key is not on the curve P-256", e);
    }
  }

  /** Those that are for this node, in order. */
  public static List<SecretKey> unwrap(PrivateKey node, CodeKeys keys) {
    PublicKey owner = Keys.decode(Base64.getDecoder().decode(keys.ownerKey()));
    var opened = new ArrayList<SecretKey>();
    for (String wrapped : keys.wrapped()) {
      try {
        Cipher cipher = cipher(Cipher.DECRYPT_MODE, node, owner);
        opened.add(new SecretKeySpec(cipher.doFinal(HexFormat.of().parseHex(wrapped)), MAC));
      } catch (IllegalBlockSizeException | InvalidKeyException _) {
        // It is another node's, or the owner's key is on another curve.
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("this JDK lacks ECDH or AES key wrapping", e);
      }
    }
    return opened;
  }

  private static Cipher cipher(int mode, PrivateKey own, PublicKey other)
      throws GeneralSecurityException {
    var agreement = KeyAgreement.getInstance("ECDH");
    agreement.init(own);
    agreement.doPhase(other, true);
    byte[] key = Keys.derive(agreement.generateSecret(), "peerlog wrap", 32);
    var cipher = Cipher.getInstance("AES/KW/NoPadding");
    cipher.init(mode, new SecretKeySpec(key, "AES"));
    return cipher;
  }
}

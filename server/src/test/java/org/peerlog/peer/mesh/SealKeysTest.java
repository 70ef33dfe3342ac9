package org.peerlog.peer.mesh;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.peerlog.peer.mesh.socket.Frame;

class SealKeysTest {
  private static final byte[] SECRET = "bolt B-220 from rivet-co".getBytes(ISO_8859_1);

  private final SealKeys sender = new SealKeys();
  private final SealKeys addressee = new SealKeys();

  @Test
  void aKeyThatIsIssuedTwiceRepeatsNoNonce() {
    Frame key = addressee.issue();
    sender.accept(key);
    byte[] first = sender.seal(1, SECRET);
    sender.accept(key);
    assertThat(sender.seal(1, SECRET)).isNotEqualTo(first);
  }

  @Test
  void nothingIsSealedWithoutAKey() {
    assertThat(sender.seal(1, SECRET)).isNull();
  }

  @Test
  void onlyTheAddresseeCanRead() {
    byte[] sealed = sealUnderFreshKey();
    var third = new SealKeys();
    third.issue();
    assertThat(addressee.open(1, sealed)).isEqualTo(SECRET);
    assertThat(third.open(1, sealed)).isNull();
    assertThat(new String(sealed, ISO_8859_1)).doesNotContain("B-220");
    assertThat(sender.seal(1, SECRET)).as("under another nonce").isNotEqualTo(sealed);
  }

  @Test
  void anyChangeIsSeen() {
    byte[] sealed = sealUnderFreshKey();
    assertThat(addressee.open(2, sealed)).isNull();
    for (int i = 0; i < sealed.length; i++) {
      byte[] altered = sealed.clone();
      altered[i] ^= 1;
      assertThat(addressee.open(1, altered)).isNull();
      assertThat(addressee.open(1, Arrays.copyOf(sealed, i))).isNull();
    }
  }

  @Test
  void aKeyOutlivesOneReconnection() {
    byte[] sealed = sealUnderFreshKey();
    byte[] another = requireNonNull(sender.seal(1, SECRET));
    addressee.issue();
    assertThat(addressee.open(1, sealed)).isEqualTo(SECRET);
    addressee.issue();
    assertThat(addressee.open(1, another)).isNull();
  }

  @Test
  void whatIsSealedOpensOnceAndInAnyOrder() {
    byte[] first = sealUnderFreshKey();
    byte[] second = requireNonNull(sender.seal(1, SECRET));
    assertThat(addressee.open(1, second)).isEqualTo(SECRET);
    assertThat(addressee.open(1, first)).isEqualTo(SECRET);
    assertThat(addressee.open(1, first)).isNull();
    assertThat(addressee.open(1, second)).isNull();
  }

  @Test
  void aReplayIsRefusedHoweverMuchHasBeenOpenedSince() {
    byte[] first = sealUnderFreshKey();
    assertThat(addressee.open(1, first)).isEqualTo(SECRET);
    for (int pair = 0; pair < SealKeys.REPLAY_WINDOW; pair++) {
      byte[] earlier = requireNonNull(sender.seal(1, SECRET));
      assertThat(addressee.open(1, requireNonNull(sender.seal(1, SECRET)))).isNotNull();
      assertThat(addressee.open(1, first)).isNull();
      assertThat(addressee.open(1, earlier)).isNotNull();
    }
  }

  private byte[] sealUnderFreshKey() {
    sender.accept(addressee.issue());
    return requireNonNull(sender.seal(1, SECRET));
  }
}

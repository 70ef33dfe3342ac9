package org.peerlog.peer.access;

import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.trust.Keys;

/** Frames in which copies exchange their tokens. */
public final class SampleTokenFrames {
  private SampleTokenFrames() {}

  public static List<byte[]> all() {
    Token token = Token.mint("feed", Role.LOADER, Instant.ofEpochMilli(123_456)).token();
    var list = SignedTokens.sign("acme", List.of(token), Keys.generate());
    return List.of(
        new KeyringMessage(Value.of("acme"), false, true, 7, list).encode(),
        new KeyringMessage(Value.of("acme"), true, false, 8, null, List.of(token.sha256()), null)
            .encode(),
        new KeyringMessage(Value.of("acme"), true, false, 9, list, List.of(), list).encode());
  }

  public static byte[] encodeAgain(byte[] frame, Consumer<Object> onDecoded) {
    var message = KeyringMessage.decode(frame);
    onDecoded.accept(message);
    return message.encode();
  }
}

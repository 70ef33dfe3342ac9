package org.peerlog.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.transport.FrameQuota;
import org.peerlog.transport.Lane;
import org.peerlog.transport.netty.handshake.Hello;
import org.peerlog.transport.netty.socket.Frame;
import org.peerlog.transport.netty.socket.FrameDecoder;
import org.peerlog.trust.Authority;
import org.peerlog.trust.SignedDirectory;
import org.peerlog.trust.TrustException;
import org.peerlog.value.MalformedException;

/**
 * Any bytes from another node give frames or a refusal, the same however the network cuts them up;
 * and the frames, sent on through an outbox, are the same bytes again.
 */
public final class FrameFuzzer {
  private static final Authority AUTHORITY = Authority.create(Instant.EPOCH);

  static {
    // Jazzer's check of Unsafe fails on the way that Netty calls it.
    System.setProperty("io.netty.noUnsafe", "true");
  }

  private FrameFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    if (input.length == 0) {
      return;
    }
    int pieceBytes = Frame.HEADER_BYTES + (input[0] & 0x3F);
    byte[] stream = Arrays.copyOfRange(input, 1, input.length);
    List<Frame> frames = decode(stream, Integer.MAX_VALUE);
    byte[] again = encode(frames, pieceBytes);
    if (!Arrays.equals(again, Arrays.copyOf(stream, again.length))
        || !Arrays.equals(again, encode(decode(stream, pieceBytes - 3), 1 << 16))) {
      throw new AssertionError("frames depend on how the stream was cut");
    }
    frames.forEach(FrameFuzzer::interpret);
  }

  private static List<Frame> decode(byte[] stream, int pieceBytes) {
    var decoder = new FrameDecoder();
    decoder.allow(Lane.QUERY.mostFrameBytes());
    var frames = new ArrayList<Frame>();
    ByteBuf rest = Unpooled.wrappedBuffer(stream);
    try {
      while (rest.isReadable()) {
        ByteBuf piece = rest.readSlice(Math.min(pieceBytes, rest.readableBytes()));
        for (Frame frame; (frame = decoder.next(piece)) != null; ) {
          frames.add(frame);
        }
      }
    } catch (MalformedException refused) {
      // The frames before it stand.
    }
    return frames;
  }

  private static byte[] encode(List<Frame> frames, int pieceBytes) {
    var outbox = new SendQueue(FrameQuota.UNLIMITED.of(0), () -> {});
    frames.forEach(outbox::add);
    ByteBuf all = Unpooled.buffer();
    for (ByteBuf piece; (piece = outbox.take(ByteBufAllocator.DEFAULT, pieceBytes)) != null; ) {
      all.writeBytes(piece);
      piece.release();
    }
    return ByteBufUtil.getBytes(all);
  }

  private static void interpret(Frame frame) {
    try {
      switch (frame.kind()) {
        case HELLO -> Hello.read(frame.payload());
        case OFFER -> Offer.read(frame.payload());
        case REFUSAL -> {
          if (frame.reason().chars().anyMatch(Character::isISOControl)) {
            throw new AssertionError("a refusal could forge a line of the log");
          }
        }
        case DIRECTORY -> {
          SignedDirectory.verify(new String(frame.payload(), UTF_8), AUTHORITY.certificate());
          throw new AssertionError("a directory that nobody signed was believed");
        }
        default -> {}
      }
    } catch (MalformedException | TrustException refused) {
      // As it should be.
    }
  }
}

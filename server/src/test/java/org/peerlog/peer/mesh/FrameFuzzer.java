package org.peerlog.peer.mesh;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.mesh.handshake.Hello;
import org.peerlog.peer.mesh.socket.Frame;
import org.peerlog.peer.mesh.socket.FrameDecoder;
import org.peerlog.peer.trust.Authority;
import org.peerlog.peer.trust.SignedDirectory;
import org.peerlog.peer.trust.TrustException;

/**
 * Any bytes from another node give frames or a refusal, the same however the network cuts them up;
 * and the frames, sent on through an outbox, are the same bytes again.
 */
public final class FrameFuzzer {
  private static final Authority AUTHORITY = Authority.create(Instant.EPOCH);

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
    ByteBuffer rest = ByteBuffer.wrap(stream);
    try {
      while (rest.hasRemaining()) {
        ByteBuffer piece = rest.slice(rest.position(), Math.min(pieceBytes, rest.remaining()));
        rest.position(rest.position() + piece.remaining());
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
    var all = new ByteArrayOutputStream();
    var piece = ByteBuffer.allocate(pieceBytes);
    while (outbox.heldBytes() > 0) {
      outbox.take(piece.clear());
      all.write(piece.array(), 0, piece.position());
    }
    return all.toByteArray();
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

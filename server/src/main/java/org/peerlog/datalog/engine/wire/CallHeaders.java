package org.peerlog.datalog.engine.wire;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * Interns one site's {@link CallHeader}s. A site mostly passes on the return addresses and goals
 * that it was sent, so each is decoded once and kept with its bytes.
 */
public final class CallHeaders {
  /** The objects that one header, address or goal takes, besides its bytes. */
  private static final int OBJECT_BYTES = 160;

  private final MemoryAccount memory;
  private final Interned<ReturnAddress> addresses;
  private final Interned<Goal> goals;
  private final Long2ObjectMap<CallHeader> headers = new Long2ObjectOpenHashMap<>(4);

  public CallHeaders(MemoryAccount memory) {
    this.memory = memory;
    addresses = new Interned<>(memory, ReturnAddress::writeTo, ReturnAddress::readFrom);
    goals = new Interned<>(memory, Goal::writeTo, Goal::readFrom);
  }

  public CallHeader of(CallHeader.Kind kind, Goal goal, ReturnAddress address) {
    return of(kind, goals.numberOf(goal), addresses.numberOf(address));
  }

  /** The header of a tail call that is made while answering {@code call}. */
  public CallHeader forward(CallHeader call, Goal goal) {
    if (call.forward == null || !call.forward.goal().equals(goal)) {
      call.forward = of(CallHeader.Kind.FORWARD, goals.numberOf(goal), call.addressNumber());
    }
    return call.forward;
  }

  /** The header under which the answers of {@code call} are offered to its continuation's peers. */
  public CallHeader offer(CallHeader call) {
    if (call.offer == null) {
      Goal goal = requireNonNull(call.address().continuation()).goal();
      call.offer = of(CallHeader.Kind.OFFER, goals.numberOf(goal), call.addressNumber());
    }
    return call.offer;
  }

  /** For a tail call that {@link CallHeader#canCarryOffers}. */
  public CallHeader offerAndForward(CallHeader forward) {
    if (forward.offerAndForward == null) {
      int goal = goals.numberOf(forward.encodedGoal);
      forward.offerAndForward =
          of(CallHeader.Kind.OFFER_AND_FORWARD, goal, forward.addressNumber());
    }
    return forward.offerAndForward;
  }

  public CallHeader withoutContinuation(CallHeader call) {
    return call.address().continuation() == null
        ? call
        : of(call.kind(), call.goal(), call.address().withoutContinuation());
  }

  /**
   * @throws MalformedException unless the parts are well formed and fit together
   */
  CallHeader read(CallHeader.Kind kind, Row goal, Row address) {
    CallHeader header = of(kind, goals.numberOf(goal), addresses.numberOf(address));
    var continuation = header.address().continuation();
    boolean fits =
        kind == CallHeader.Kind.OFFER
            ? continuation != null && continuation.goal().equals(header.goal())
            : continuation == null || continuation.width() == header.goal().answerWidth();
    if (!fits || (kind == CallHeader.Kind.OFFER_AND_FORWARD && !header.canCarryOffers())) {
      throw new MalformedException("a continuation that does not fit its call");
    }
    return header;
  }

  private CallHeader of(CallHeader.Kind kind, int goal, int address) {
    long key = (long) address << Integer.SIZE | (long) goal << 2 | BatchWriter.KINDS.indexOf(kind);
    CallHeader header = headers.get(key);
    if (header == null) {
      memory.reserve(OBJECT_BYTES);
      header =
          new CallHeader(
              headers.size(),
              kind,
              goals.decoded.get(goal),
              addresses.decoded.get(address),
              address,
              addresses.encoded.row(address),
              goals.encoded.row(goal));
      headers.put(key, header);
    }
    return header;
  }

  /** Numbers distinct things, and keeps each both as an object and as bytes. */
  private static final class Interned<T> {
    /** At worst, decoding makes an object of every few bytes. */
    private static final long DECODED_BYTES_PER_BYTE = 8;

    final RowSet encoded;
    final List<T> decoded = new ArrayList<>(2);
    private final MemoryAccount memory;
    private final BiConsumer<T, ByteWriter> encoder;
    private final Function<ByteReader, T> decoder;

    Interned(
        MemoryAccount memory, BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
      this.memory = memory;
      this.encoded = new RowSet(memory);
      this.encoder = encoder;
      this.decoder = decoder;
    }

    int numberOf(T thing) {
      var out = new ByteWriter(64);
      encoder.accept(thing, out);
      int known = encoded.find(out.size(), out.asRow());
      return known >= 0 ? known : add(thing, out.asRow());
    }

    int numberOf(Row bytes) {
      int known = encoded.find(bytes.length(), bytes);
      if (known >= 0) {
        return known;
      }
      ByteReader in = bytes.reader();
      T thing = decoder.apply(in);
      if (in.remaining() > 0) { // Or we would pass on a stranger's bytes as our own.
        throw new MalformedException("a header with bytes to spare");
      }
      return add(thing, bytes);
    }

    private int add(T thing, Row bytes) {
      memory.reserve(OBJECT_BYTES + DECODED_BYTES_PER_BYTE * bytes.length());
      decoded.add(thing);
      return encoded.add(bytes.length(), bytes);
    }
  }
}

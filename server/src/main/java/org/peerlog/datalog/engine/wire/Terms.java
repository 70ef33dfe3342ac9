package org.peerlog.datalog.engine.wire;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.MalformedException;

/**
 * What the origin lays down for one attempt.
 *
 * @param nonce random, so that no member knows an attempt's id before the attempt begins; but the
 *     low byte counts the query's attempts, for whoever reads a trace
 * @param token the name of the token that asked, on the origin's word
 * @param allowedMillis from the asking to the deadline, so that the time left tells the age
 * @param today the value of {@code today} in every rule
 * @param pins by peer; the rest use their latest version
 * @param asWritten whether to use the plans of {@code Planner.asWritten}
 * @param mayRelay whether batches may be sealed and sent by way of the origin
 * @param offCopiesDigest of the origin's directory; a site whose own differs takes no part
 * @param isRetry whether an earlier attempt may have read versions that the origin never heard of
 * @param pulling how calls travel, which changes no answer
 */
public record Terms(
    long nonce,
    Route route,
    String token,
    long allowedMillis,
    Date today,
    Int2ObjectMap<Pin> pins,
    boolean asWritten,
    boolean mayRelay,
    long offCopiesDigest,
    boolean isRetry,
    Pulling pulling) {
  /** Sent in their place to a node that is known to have them, since pins can run to kilobytes. */
  public static final byte[] KNOWN = {};

  private static final Pin LATEST = new Pin.Latest();

  // The bits of the byte of flags.
  private static final int AS_WRITTEN = 1;
  private static final int NO_RELAY = 2;
  private static final int HAS_OFF_COPIES = 4;
  private static final int IS_RETRY = 8;
  private static final int HAS_PULLING = 16;

  /** A first attempt, from an origin that knows of no former copy that is off. */
  public Terms(
      long nonce,
      Route route,
      String token,
      long allowedMillis,
      Date today,
      Int2ObjectMap<Pin> pins,
      boolean asWritten,
      boolean mayRelay) {
    this(
        nonce,
        route,
        token,
        allowedMillis,
        today,
        pins,
        asWritten,
        mayRelay,
        0,
        false,
        Pulling.USUAL);
  }

  /**
   * The id of the attempt that has these encoded terms. A site opens only under the id of its own
   * terms. So a member that passes on another date, version, route or origin has merely begun
   * another attempt, which the true origin does not know, and whose reports it does not take.
   */
  public static long attemptId(long query, byte[] terms) {
    return Digests.of(new ByteWriter(terms.length + 32).putLong(query).putBytes(terms));
  }

  /**
   * More than an honest origin needs to name every peer, copy and node. Terms are repeated in the
   * frames to each node, so a site must not take longer ones.
   */
  public static int mostBytes(Directory directory) {
    return (16 << 10) + 36 * directory.peers().size() + 9 * directory.nodes().size();
  }

  public Pin pinOf(Peer peer) {
    return pins.getOrDefault(peer.id(), LATEST);
  }

  public byte[] encode() {
    var out = new ByteWriter(64).putLong(nonce);
    route.writeTo(out);
    boolean hasPulling = !pulling.equals(Pulling.USUAL);
    out.putString(token)
        .putVarint(allowedMillis)
        .putValue(today)
        .putByte(
            (asWritten ? AS_WRITTEN : 0)
                | (mayRelay ? 0 : NO_RELAY)
                | (offCopiesDigest == 0 ? 0 : HAS_OFF_COPIES)
                | (isRetry ? IS_RETRY : 0)
                | (hasPulling ? HAS_PULLING : 0));
    if (hasPulling) {
      pulling.writeTo(out);
    }
    if (offCopiesDigest != 0) {
      out.putLong(offCopiesDigest);
    }
    out.putVarint(pins.size());
    for (Int2ObjectMap.Entry<Pin> entry : pins.int2ObjectEntrySet()) {
      out.putVarint(entry.getIntKey());
      switch (entry.getValue()) {
        case Pin.Latest _ -> out.putByte(0);
        case Pin.AsOf(long version) -> out.putByte(1).putVarint(version);
        case Pin.Served(long version) -> out.putByte(2).putVarint(version);
        case Pin.NotBefore(long version, long millis) ->
            out.putByte(3).putVarint(version).putVarint(millis);
      }
    }
    return out.toArray();
  }

  public static Terms decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    long nonce = in.getLong();
    Route route = Route.readFrom(in);
    String token = in.getName();
    long allowedMillis = in.getVarint();
    Date today = readDate(in);
    int flags = in.getInt(AS_WRITTEN | NO_RELAY | HAS_OFF_COPIES | IS_RETRY | HAS_PULLING);
    Pulling pulling = (flags & HAS_PULLING) == 0 ? Pulling.USUAL : Pulling.readFrom(in);
    long offCopiesDigest = (flags & HAS_OFF_COPIES) == 0 ? 0 : in.getLong();
    int pins = in.getCount();
    var terms =
        new Terms(
            nonce,
            route,
            token,
            allowedMillis,
            today,
            new Int2ObjectAVLTreeMap<>(), // A member could choose keys that collide in a table.
            (flags & AS_WRITTEN) != 0,
            (flags & NO_RELAY) == 0,
            offCopiesDigest,
            (flags & IS_RETRY) != 0,
            pulling);
    for (int left = pins; left > 0; left--) {
      terms.pins.put(
          in.getInt(),
          switch (in.getInt(3)) {
            case 0 -> LATEST;
            case 1 -> new Pin.AsOf(in.getVarint());
            case 2 -> new Pin.Served(in.getVarint());
            default -> new Pin.NotBefore(in.getVarint(), in.getVarint());
          });
    }
    if (in.remaining() > 0) {
      throw new MalformedException("terms with bytes to spare");
    }
    return terms;
  }

  public static Date readDate(ByteReader in) {
    if (in.getValue() instanceof Date date) {
      return date;
    }
    throw new MalformedException("a query's today is not a date");
  }
}

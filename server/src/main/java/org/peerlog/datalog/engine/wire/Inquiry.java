package org.peerlog.datalog.engine.wire;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;

/** How a site finds out from other sites whether the calls below its negations are complete. */
public sealed interface Inquiry {
  /** The most that either list holds. The rest is left for the next request. */
  int MOST_MESSAGES = 1024;

  int REQUEST = 1;
  int REPLY = 2;

  /**
   * Have you taken these messages, and have you nothing left to do below this level?
   *
   * @param asker the id of the site that asks
   * @param peer one of that site's, to be named if the reply is never consumed
   * @param known how many of the addressee's own messages the asker has been told of
   * @param messages by {@link Message#nameOf}
   */
  record Request(long asker, int peer, int level, int known, LongList messages)
      implements Inquiry {}

  /**
   * @param asker as in the request, since an origin could keep a reply for a later site
   * @param site the id of the one that replies
   * @param isDone the answer to the request
   * @param sent if it is done, its messages that follow the known ones
   */
  record Reply(long asker, int level, long site, boolean isDone, List<Sent> sent)
      implements Inquiry {}

  /**
   * A message that a site has sent for work below some negation or aggregate.
   *
   * @param hasCalls false if it only replies to its addressee's own calls
   */
  record Sent(Message.Produced message, boolean hasCalls) {}

  /** Roughly. */
  default int mostBytes() {
    return switch (this) {
      case Request request -> Long.BYTES * request.messages.size();
      case Reply reply -> 3 * Long.BYTES * reply.sent.size();
    };
  }

  default void writeTo(ByteWriter out) {
    switch (this) {
      case Request(long asker, int peer, int level, int known, LongList messages) -> {
        out.putLong(asker).putVarint(peer).putVarint(level).putVarint(known);
        out.putVarint(messages.size());
        messages.forEach(out::putLong);
      }
      case Reply(long asker, int level, long site, boolean isDone, List<Sent> sent) -> {
        out.putLong(asker).putVarint(level).putLong(site).putByte(isDone ? 1 : 0);
        out.putVarint(sent.size());
        for (Sent each : sent) {
          out.putVarint(each.message.id() - site)
              .putVarint(each.message.node())
              .putVarint(each.message.level())
              .putVarint(each.message.peer())
              .putByte(each.hasCalls ? 1 : 0);
        }
      }
    }
  }

  static Inquiry readFrom(int kind, ByteReader in) {
    return switch (kind) {
      case REQUEST -> readRequest(in);
      case REPLY -> readReply(in);
      default -> throw new MalformedException("an unknown kind of entry");
    };
  }

  private static Request readRequest(ByteReader in) {
    var request =
        new Request(
            in.getLong(),
            in.getInt(),
            in.getInt(Codec.MAX_LEVEL),
            in.getInt(),
            new LongArrayList());
    for (int left = in.getInt(MOST_MESSAGES); left > 0; left--) {
      request.messages.add(in.getLong());
    }
    return request;
  }

  private static Reply readReply(ByteReader in) {
    var reply =
        new Reply(
            in.getLong(),
            in.getInt(Codec.MAX_LEVEL),
            in.getLong(),
            in.getInt(1) == 1,
            new ArrayList<>());
    for (int left = in.getInt(MOST_MESSAGES); left > 0; left--) {
      var message =
          new Message.Produced(
              reply.site + in.getVarint(),
              in.getInt(Codec.MAX_NODE),
              in.getInt(Codec.MAX_LEVEL),
              in.getInt());
      reply.sent.add(new Sent(message, in.getInt(1) == 1));
    }
    return reply;
  }
}

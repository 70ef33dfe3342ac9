package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.Counter;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.server.http.exchange.Connections;
import org.peerlog.server.http.exchange.Refusal;

/**
 * Answers the queries on one connection that its event loop's {@link Crowd} refuses. It does so
 * before Vert.x sees them, with a body that is ready, so that a refusal costs little more than its
 * read and its write.
 */
final class UnreadRefusals extends ChannelDuplexHandler {
  private static final Pattern QUERY_PATH =
      Pattern.compile("/v1/peers/[^/]++/(?:query|why|explain|forms/)");
  private static final Queries.Busy BUSY = Queries.Busy.FOR_A_SECOND;
  private static final byte[] BODY = Refusal.busy(BUSY.retryAfter()).body().getBytes(UTF_8);

  /** Decides for all the connections of one event loop. */
  interface Policy {
    /**
     * @param sender a hash of the credentials that the request shows
     * @param waitedMillis how long the request has lain unread
     */
    boolean refuses(int sender, long waitedMillis, long now);

    /** The loop has spent that long on part of a query. */
    default void wasRead(int sender, double tookMillis, long now) {}

    /** A query that was read has got 429. */
    default void wasRefused(int sender, long now) {}

    /** A query has got 200. */
    default void wasAnswered(int sender, long now) {}
  }

  private final Policy policy;
  private final Connections.Client client;
  private final Counter refusals;
  private boolean isQuery;
  private int sender;
  private boolean isRefusing;
  private boolean keepsAlive;

  UnreadRefusals(Policy policy, Connections.Client client, Counter refusals) {
    this.policy = policy;
    this.client = client;
    this.refusals = refusals;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object part) {
    if (part instanceof HttpRequest request) {
      isQuery = isQuery(request);
      if (isQuery) {
        sender = Objects.hashCode(request.headers().get(HttpHeaderNames.AUTHORIZATION));
        isRefusing = policy.refuses(sender, client.unreadMillis(), nowMillis());
        keepsAlive = isRefusing && HttpUtil.isKeepAlive(request);
      }
    }
    if (!isRefusing) {
      long began = System.nanoTime();
      context.fireChannelRead(part);
      if (isQuery) {
        policy.wasRead(sender, (System.nanoTime() - began) / 1e6, nowMillis());
      }
    } else if (part instanceof HttpContent content) {
      content.release();
      if (content instanceof LastHttpContent) {
        isRefusing = false;
        refuse(context, keepsAlive && content.decoderResult().isSuccess());
      }
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object part, ChannelPromise written) {
    if (isQuery && part instanceof HttpResponse head) {
      if (head.status().equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
        policy.wasRefused(sender, nowMillis());
      } else if (head.status().equals(HttpResponseStatus.OK)) {
        policy.wasAnswered(sender, nowMillis());
      }
    }
    var _ = context.write(part, written);
  }

  /** A client that awaits leave to send its body is left to the usual route. */
  private static boolean isQuery(HttpRequest request) {
    return (request.method().equals(HttpMethod.POST) || request.method().equals(HttpMethod.GET))
        && QUERY_PATH.matcher(request.uri()).lookingAt()
        && request.decoderResult().isSuccess()
        && !HttpUtil.is100ContinueExpected(request);
  }

  static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private void refuse(ChannelHandlerContext context, boolean staysOpen) {
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.TOO_MANY_REQUESTS,
            Unpooled.wrappedBuffer(BODY));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .set(HttpHeaderNames.RETRY_AFTER, BUSY.retryAfter().toSeconds())
        .set(HttpHeaderNames.CONTENT_LENGTH, BODY.length);
    HttpUtil.setKeepAlive(response, staysOpen);
    refusals.increment();
    client.refusedUnread();
    var written = context.writeAndFlush(response);
    if (!staysOpen) {
      var _ = written.addListener(ChannelFutureListener.CLOSE);
    }
  }
}

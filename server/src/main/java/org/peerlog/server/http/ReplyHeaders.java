package org.peerlog.server.http;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/**
 * Dates each reply on one connection, and keeps it out of caches unless its route says otherwise. A
 * cache that kept an audit would show yesterday's pass.
 */
final class ReplyHeaders extends ChannelOutboundHandlerAdapter {
  /** HTTP/1.0 has no chunks, and so no other way to end a body of unknown length. */
  private boolean endsWithConnection;

  private long second;
  private AsciiString date = AsciiString.EMPTY_STRING;

  @Override
  public void write(ChannelHandlerContext context, Object part, ChannelPromise written) {
    if (part instanceof HttpResponse head
        && head.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
      head.headers().set(HttpHeaderNames.DATE, date());
      if (!head.headers().contains(HttpHeaderNames.CACHE_CONTROL)) {
        head.headers().set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
      }
      if (head.protocolVersion().equals(HttpVersion.HTTP_1_0)
          && HttpUtil.isKeepAlive(head)
          && !HttpUtil.isContentLengthSet(head)) {
        endsWithConnection = true;
        head.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
      }
    }
    boolean isEnd = endsWithConnection && part instanceof LastHttpContent;
    var _ =
        context.write(
            part, isEnd ? written.unvoid().addListener(ChannelFutureListener.CLOSE) : written);
  }

  private AsciiString date() {
    Instant now = Instant.now();
    if (now.getEpochSecond() != second) {
      second = now.getEpochSecond();
      date = AsciiString.of(DateFormatter.format(Date.from(now)));
    }
    return date;
  }
}

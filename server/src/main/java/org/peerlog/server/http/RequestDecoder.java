package org.peerlog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.vertx.core.Future;
import io.vertx.core.http.Http1ServerConfig;
import io.vertx.core.http.impl.http1.VertxHttpRequestDecoder;
import java.util.List;

/**
 * Reads one connection's requests. A parsed request can be twenty times the size of its bytes, and
 * no account pays for it before its token has been seen.
 *
 * <p>Invariant: a connection has at most one parsed request, with a bounded number of headers. What
 * a client sends ahead of a reply, or while its token is being checked, stays as bytes, and those
 * are bounded too.
 */
final class RequestDecoder extends VertxHttpRequestDecoder {
  /** Trailers count too. */
  private static final int MOST_HEADERS = 100;

  private static final int MOST_BYTES_AHEAD = 32 << 10;

  /** One read is far less. But once a client has hung up, all that it sent is read at once. */
  private static final int MOST_BYTES_HELD = 256 << 10;

  private final Runnable dropClient;
  private int headers;
  private boolean isBodyHeld;
  private boolean hasStoppedReading;

  /** Whole requests less whole replies. It is below zero while a refused body is still coming. */
  private int unanswered;

  private RequestDecoder(Http1ServerConfig config, Runnable dropClient) {
    super(config);
    this.dropClient = dropClient;
  }

  /** Takes the place of Vert.x's decoder, which has no setting for either bound. */
  static void install(
      ChannelPipeline pipeline,
      Http1ServerConfig config,
      Runnable dropClient,
      UnreadRefusals refusals) {
    var decoder = new RequestDecoder(config, dropClient);
    pipeline.replace("httpDecoder", "httpDecoder", decoder);
    pipeline.addAfter("httpEncoder", "replies", decoder.new Replies(pipeline.context(decoder)));
    pipeline.addAfter("replies", "headers", new ReplyHeaders());
    pipeline.addAfter("headers", "refusals", refusals);
  }

  /**
   * Leaves the current request's body in the socket until the check is over. Pausing the request is
   * not enough: Vert.x would still keep a megabyte of it, or thousands of tiny chunks.
   */
  static void holdBodyUntil(Future<?> check, ChannelPipeline pipeline) {
    if (pipeline.get(RequestDecoder.class) instanceof RequestDecoder decoder) {
      ChannelHandlerContext context = pipeline.context(decoder);
      decoder.isBodyHeld = true;
      check.onComplete(_ -> context.executor().execute(() -> decoder.releaseBody(context)));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> decoded)
      throws Exception {
    if (unanswered <= 0 && !isBodyHeld) {
      super.decode(context, bytes, decoded);
      if (!decoded.isEmpty() && decoded.getLast() instanceof LastHttpContent) {
        unanswered++;
      }
    } else if (bytes.readableBytes() > (unanswered > 0 ? MOST_BYTES_AHEAD : MOST_BYTES_HELD)) {
      bytes.skipBytes(bytes.readableBytes());
      unanswered = Integer.MAX_VALUE; // What follows the gap must never be read as a request.
      dropClient.run();
    } else if (unanswered <= 0 && context.channel().config().isAutoRead()) {
      hasStoppedReading = true;
      context.channel().config().setAutoRead(false);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (isBodyHeld) {
      context.fireChannelReadComplete(); // Netty would read on, since nothing was decoded.
    } else {
      super.channelReadComplete(context);
    }
  }

  @Override
  protected HttpMessage createMessage(String[] firstLine) {
    headers = 0;
    return super.createMessage(firstLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headers > MOST_HEADERS) {
      throw new TooLongHttpHeaderException("a request has at most " + MOST_HEADERS + " headers");
    }
    return super.splitHeaderName(line, start, length);
  }

  private void releaseBody(ChannelHandlerContext context) {
    isBodyHeld = false;
    if (hasStoppedReading) {
      hasStoppedReading = false;
      context.channel().config().setAutoRead(true);
    }
    readWhatWaited(context);
  }

  private void readWhatWaited(ChannelHandlerContext context) {
    try {
      if (context.channel().isActive()) {
        channelRead(context, Unpooled.EMPTY_BUFFER);
        channelReadComplete(context);
      }
    } catch (Exception unreadable) {
      context.fireExceptionCaught(unreadable);
    }
  }

  /** Lets the decoder go on once a reply has left. Until then it holds its request in memory. */
  private final class Replies extends ChannelOutboundHandlerAdapter {
    private final ChannelHandlerContext decoder;

    Replies(ChannelHandlerContext decoder) {
      this.decoder = decoder;
    }

    @Override
    public void write(ChannelHandlerContext context, Object part, ChannelPromise written) {
      boolean isInterim =
          part instanceof HttpResponse head
              && head.status().codeClass() == HttpStatusClass.INFORMATIONAL;
      if (part instanceof LastHttpContent && !isInterim) {
        var _ = context.write(part, written.unvoid().addListener(_ -> replyHasLeft()));
      } else {
        var _ = context.write(part, written);
      }
    }

    private void replyHasLeft() {
      unanswered--;
      if (actualReadableBytes() > 0) {
        AcceptingTransport.afterNextLook(decoder.executor(), () -> readWhatWaited(decoder));
      }
    }
  }
}

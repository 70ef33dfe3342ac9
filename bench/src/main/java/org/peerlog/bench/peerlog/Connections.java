package org.peerlog.bench.peerlog;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Kept-alive HTTP connections, as many to each node as there are requests open. The JDK's client
 * reads every connection on one thread, which would limit a driver that must never be the limit.
 */
final class Connections implements AutoCloseable {
  /** Takes the body of a 200 response, piece by piece, on a network thread. */
  interface Body {
    void accept(ByteBuf bytes) throws IOException;
  }

  /** A JSON request. */
  record Request(HttpMethod method, URI node, String path, String token, byte[] json) {}

  private static final int CHUNK_BYTES = 1 << 16;

  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(
          Math.min(8, Runtime.getRuntime().availableProcessors()),
          new DefaultThreadFactory("driver", true),
          NioIoHandler.newFactory());
  private final Map<URI, SimpleChannelPool> pools = new ConcurrentHashMap<>();
  private final @Nullable SslContext tls;

  Connections(@Nullable SslContext tls) {
    this.tls = tls;
  }

  /** Blocks until the response has ended, and returns its status. */
  int send(Request request, Duration timeout, Body body) throws IOException {
    long end = System.nanoTime() + timeout.toNanos();
    SimpleChannelPool pool = pools.computeIfAbsent(request.node, this::pool);
    Channel channel = acquire(pool);
    var message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            request.method,
            request.path,
            Unpooled.wrappedBuffer(request.json));
    message
        .headers()
        .set(HttpHeaderNames.HOST, request.node.getAuthority())
        .set(HttpHeaderNames.AUTHORIZATION, "Bearer " + request.token)
        .set(HttpHeaderNames.CONTENT_TYPE, "application/json")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, request.json.length);
    var response = new Response(body);
    channel
        .eventLoop()
        .execute(
            () -> {
              channel.pipeline().addLast(response);
              var _ =
                  channel.writeAndFlush(message).addListener(sent -> response.fail(sent.cause()));
            });
    boolean reusable = false;
    try {
      int status = response.done.get(end - System.nanoTime(), TimeUnit.NANOSECONDS);
      reusable = true;
      return status;
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    } catch (TimeoutException e) {
      throw new IOException("no verdict by the deadline", e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      var _ = reusable ? pool.release(channel) : channel.close();
    }
  }

  /** Leaves at least this many connections to a node open and idle, their handshakes done. */
  void open(URI node, long count) throws IOException {
    SimpleChannelPool pool = pools.computeIfAbsent(node, this::pool);
    var held = new ArrayList<Channel>();
    while (held.size() < count) {
      Channel channel = acquire(pool);
      held.add(channel);
      SslHandler handshake = channel.pipeline().get(SslHandler.class);
      if (handshake != null) {
        handshake.handshakeFuture().awaitUninterruptibly();
      }
    }
    held.forEach(channel -> pool.release(channel).awaitUninterruptibly());
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static Channel acquire(SimpleChannelPool pool) throws IOException {
    var acquired = pool.acquire().awaitUninterruptibly();
    if (!acquired.isSuccess()) {
      throw new IOException("can't connect", acquired.cause());
    }
    return acquired.getNow();
  }

  private SimpleChannelPool pool(URI node) {
    var bootstrap =
        new Bootstrap()
            .group(threads)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 5_000)
            .remoteAddress(node.getHost(), node.getPort());
    return new SimpleChannelPool(
        bootstrap,
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            if (tls != null && "https".equals(node.getScheme())) {
              channel
                  .pipeline()
                  .addLast(tls.newHandler(channel.alloc(), node.getHost(), node.getPort()));
            }
            channel.pipeline().addLast(new HttpClientCodec(4096, 8192, CHUNK_BYTES));
          }
        });
  }

  private static final class Response extends SimpleChannelInboundHandler<HttpObject> {
    final CompletableFuture<Integer> done = new CompletableFuture<>();
    private final Body body;
    private int status;

    Response(Body body) {
      this.body = body;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
      fail(part.decoderResult().cause());
      if (part instanceof HttpResponse head) {
        status = head.status().code();
      }
      if (part instanceof HttpContent content && status == 200) {
        body.accept(content.content());
      }
      if (part instanceof LastHttpContent) {
        context.pipeline().remove(this);
        done.complete(status);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail(new IOException("the connection was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(cause);
    }

    void fail(@Nullable Throwable cause) {
      if (cause != null) {
        done.completeExceptionally(cause);
      }
    }
  }
}

package org.peerlog.transport.netty.socket;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.peerlog.transport.FrameQuota;
import org.peerlog.value.MalformedException;

/**
 * One TLS socket, as frames. It is confined to its owner's thread, and changes owner once: from its
 * greeting to its link.
 */
// A failed write or close ends in the channel's closing, which the owner hears of.
@SuppressWarnings("FutureReturnValueIgnored")
public final class Connection {
  /** No more than an offer and a refusal can honestly come between two owners. */
  private static final int MAX_HELD_FRAMES = 4;

  public interface Owner {
    /** Bytes came, though perhaps not yet a whole TLS record. */
    void heard(Connection from, int bytes);

    /**
     * @throws MalformedException to hang up
     */
    void received(Connection from, Frame frame);

    default void writable(Connection which) {}
  }

  private final Channel channel;
  private final FrameDecoder decoder = new FrameDecoder();
  private final Queue<Frame> held = new ArrayDeque<>(MAX_HELD_FRAMES);
  private @Nullable Owner owner;
  private @Nullable String failure;
  private boolean refused;

  public Connection(Channel channel, SslHandler tls, Owner owner) {
    this.channel = channel;
    this.owner = owner;
    channel.pipeline().addLast(new RawBytes(), tls, new PlainBytes());
  }

  public Channel channel() {
    return channel;
  }

  /**
   * The kernel's smoothed estimate, or 0 if it can't be had. The other end's kernel acknowledges
   * packets however busy or paused its process is, so this measures distance alone.
   */
  public long roundTripNanos() {
    try {
      return channel instanceof EpollSocketChannel socket ? 1000 * socket.tcpInfo().rtt() : 0;
    } catch (ChannelException closed) {
      return 0;
    }
  }

  public void allowFrames(int bytes) {
    decoder.allow(bytes);
  }

  public void chargeTo(FrameQuota.Share sender) {
    decoder.chargeTo(sender);
  }

  /** Sends at once. Only for use before, or instead of, the link's send queue. */
  public void send(Frame frame) {
    ByteBuf bytes = channel.alloc().directBuffer(Frame.HEADER_BYTES + frame.payload().length);
    write(bytes.writeInt(frame.header()).writeBytes(frame.payload()));
  }

  public void write(ByteBuf bytes) {
    channel.writeAndFlush(bytes, channel.voidPromise());
  }

  /** Keeps frames back until {@link #adopt}. */
  public void disown() {
    owner = null;
    decoder.allow(Frame.MAX_CONTROL_BYTES);
  }

  /**
   * Moves to another thread, and then runs {@code arrival} there, even if the socket has closed.
   */
  public void moveTo(IoThread thread, Runnable arrival) {
    channel
        .deregister()
        .addListener(
            _ -> thread.loop().register(channel).addListener(_ -> thread.execute(arrival)));
  }

  public void adopt(Owner heir) {
    owner = heir;
    try {
      while (!held.isEmpty()) {
        deliver(held.remove());
      }
    } catch (MalformedException e) {
      refuse(e);
    }
  }

  /** Always later, and never from within a call that the owner made. */
  public void whenClosed(IoThread thread, Runnable task) {
    channel.closeFuture().addListener(_ -> thread.execute(task));
  }

  /** Closes beneath TLS, which would otherwise wait to say goodbye to a node that may be dead. */
  public void abort(String why) {
    if (failure == null) {
      failure = why;
    }
    ChannelHandlerContext beneathTls = channel.pipeline().firstContext();
    if (beneathTls != null) {
      beneathTls.close();
    }
  }

  public void refuse(RuntimeException why) {
    refused = true;
    abort(String.valueOf(why.getMessage()));
  }

  public String failure() {
    return Objects.requireNonNullElse(failure, "the connection was closed");
  }

  /** Whether it ended by a decision, which dialling again at once would not change. */
  public boolean wasRefused() {
    return refused;
  }

  private void deliver(Frame frame) {
    if (failure != null) {
      return;
    }
    if (frame.kind() == Frame.Kind.REFUSAL) {
      refused = true;
      abort(frame.reason());
    } else if (owner != null) {
      owner.received(this, frame);
    } else if (held.size() < MAX_HELD_FRAMES) {
      held.add(frame);
    } else {
      throw new MalformedException("frames came before the link was agreed");
    }
  }

  private final class RawBytes extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      if (owner != null) {
        owner.heard(Connection.this, ((ByteBuf) bytes).readableBytes());
      }
      context.fireChannelRead(bytes);
    }
  }

  private final class PlainBytes extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var bytes = (ByteBuf) message;
      try {
        while (failure == null) {
          Frame frame = decoder.next(bytes);
          if (frame == null) {
            break;
          }
          deliver(frame);
        }
      } catch (MalformedException e) {
        refuse(e);
      } finally {
        bytes.release();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      decoder.reset();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (owner != null && channel.isWritable()) {
        owner.writable(Connection.this);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      refused |= error.getCause() instanceof SSLException;
      abort(describe(error));
    }
  }

  /** The innermost message, cut short: that of a bad TLS record holds all of its bytes. */
  public static String describe(Throwable error) {
    Throwable root = error;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    String message = Objects.requireNonNullElse(root.getMessage(), root.getClass().getSimpleName());
    return message.substring(0, Math.min(message.length(), 160));
  }
}

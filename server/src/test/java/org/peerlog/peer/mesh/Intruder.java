package org.peerlog.peer.mesh;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.mesh.handshake.Hello;
import org.peerlog.peer.mesh.socket.Frame;

/**
 * Speaks the wire protocol by hand, with any certificate or none, to a node that is the chooser.
 */
final class Intruder implements AutoCloseable {
  record Identity(PrivateKey key, X509Certificate certificate) {
    static Identity of(NodeFolder node) {
      return new Identity(node.credentials().key(), node.credentials().certificate());
    }
  }

  private final SSLSocket socket;

  Intruder(NodeFolder victim, @Nullable Identity identity)
      throws IOException, GeneralSecurityException {
    this(victim, identity, victim.linkPort());
  }

  Intruder(NodeFolder victim, @Nullable Identity identity, int port)
      throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("authority", victim.credentials().authorities().getFirst());
    if (identity != null) {
      var chain = new Certificate[] {identity.certificate()};
      store.setKeyEntry("own", identity.key(), new char[0], chain);
    }
    var keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var tls = SSLContext.getInstance("TLSv1.3");
    tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    socket =
        (SSLSocket) tls.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
  }

  /** In TLS 1.3, a second handshake changes the keys, and asks the other end to do so too. */
  void updateKeys() throws IOException {
    socket.startHandshake();
  }

  void send(Frame frame) throws IOException {
    send(frame.header(), frame.payload());
  }

  void send(int header, byte[] payload) throws IOException {
    var out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(header);
    out.write(payload);
  }

  Frame read() throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    int header = in.readInt();
    byte[] payload = in.readNBytes(header & ((1 << Frame.LENGTH_BITS) - 1));
    for (Frame.Kind kind : Frame.Kind.values()) {
      if (kind.code == header >>> Frame.LENGTH_BITS) {
        return new Frame(kind, payload);
      }
    }
    throw new AssertionError("the node sent an unknown kind of frame");
  }

  /** Takes every step of an honest node, and says how that ended: "accepted", or why not. */
  String tryToLink(Lane lane, long serial, Frame... more) throws SocketTimeoutException {
    return tryWith(new Hello(lane, serial).frame(), more);
  }

  String tryWith(Frame hello, Frame... more) throws SocketTimeoutException {
    var frames = new ArrayList<>(List.of(hello));
    frames.addAll(List.of(more));
    frames.add(new Offer(System.nanoTime(), 0).frame());
    try {
      for (Frame frame : frames) {
        send(frame);
      }
      while (true) {
        Frame reply = read();
        if (reply.kind() == Frame.Kind.ACCEPT) {
          return "accepted";
        } else if (reply.kind() == Frame.Kind.REFUSAL) {
          return reply.reason();
        }
      }
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException e) {
      return "hung up";
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

package org.peerlog.acceptance.abuse;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Random;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.mesh.handshake.Hello;
import org.peerlog.peer.mesh.socket.Frame;
import org.peerlog.peer.trust.Credentials;

/**
 * Claims a newer directory on one connection after another, sends a false one and hangs up. That
 * comes before the key is looked up, so a removed member can do the same.
 */
final class FalseDirectories {
  static final String KIND = "member-directories";

  private static final int PATIENCE_MILLIS = 10_000;

  private FalseDirectories() {}

  /** Returns how many were sent. */
  static int sendUntil(Instant end, NodeFolder own, NodeAddress to, Random random) {
    try {
      SSLContext tls = tls(own.credentials());
      Frame directory = Frame.directory(text(own.credentials(), random));
      Frame hello = new Hello(Lane.QUERY, 1000).frame();
      int sent = 0;
      while (Instant.now().isBefore(end)) {
        try (Socket socket = tls.getSocketFactory().createSocket(to.host(), to.linkPort())) {
          socket.setSoTimeout(PATIENCE_MILLIS);
          var out = new DataOutputStream(socket.getOutputStream());
          for (Frame frame : new Frame[] {hello, directory}) {
            out.writeInt(frame.header());
            out.write(frame.payload());
          }
          sent++;
        } catch (IOException _) {
          // It has been refused.
        }
      }
      return sent;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("the node has used this key", e);
    }
  }

  /** Each certificate is another, so that no cache spares the reader its parsing. */
  private static String text(Credentials own, Random random) throws GeneralSecurityException {
    byte[] der = own.certificate().getEncoded();
    int bytes = new Attacks(random).around(Frame.MAX_DIRECTORY_BYTES, Frame.MAX_DIRECTORY_BYTES);
    var text = new StringBuilder();
    while (text.length() + 2 * der.length < bytes) {
      der[der.length - 1 - random.nextInt(8)] = (byte) random.nextInt();
      text.append("authority ").append(Base64.getEncoder().encodeToString(der)).append(" x\n");
    }
    return text + "signature x\n";
  }

  private static SSLContext tls(Credentials own) throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry("authority", own.authorities().getFirst());
    store.setKeyEntry("own", own.key(), new char[0], new Certificate[] {own.certificate()});
    var keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var tls = SSLContext.getInstance("TLSv1.3");
    tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return tls;
  }
}

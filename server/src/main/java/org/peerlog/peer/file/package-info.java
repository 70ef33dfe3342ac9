/** What makes a file or a folder survive a power cut. It depends on no other package. */
package org.peerlog.peer.file;

/** A consortium small enough to read, with names in place of numbers, for the demo. */
package org.peerlog.keelworks.demo;

/** The two conditions under which rules have a meaning: they are safe, and they are stratified. */
package org.peerlog.language.check;

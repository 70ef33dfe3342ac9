/**
 * The conditions under which rules have a meaning: they are safe, they are stratified, and they do
 * not order one kind of value against another.
 */
package org.peerlog.datalog.language.check;

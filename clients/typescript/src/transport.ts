// One HTTPS request, and the classification of its failures (docs/spec/wire/http.md).
import { X509Certificate } from "node:crypto";
import type { ClientRequest, IncomingHttpHeaders } from "node:http";
import { Agent, request } from "node:https";
import { TLSSocket } from "node:tls";
import { checkCondition } from "./errors.js";
import { checkServer } from "./keyring.js";
import type { Keyring } from "./messages.js";

/** The wire version, with which every path starts. */
const PATH_PREFIX = "/v5";
const RESEND_PROTOCOLS = ["blindcohort-resend", "http/1.1"];

export interface Request {
  method: "GET" | "POST" | "PUT";
  path: string;
  body?: Buffer;
  /** How long the server may hold the request. */
  waitMs?: number;
  /** How long the server may queue the request. Default: without a limit. */
  queueTimeoutMs?: number;
  /** How long the TCP handshake may take. Default: the inactivity timeout. */
  connectTimeoutMs?: number;
  /** The encoded receipt that a poll presents. */
  receipt?: Buffer;
  /** Marks a request of an upload that has reached step 5 before, so that it does not queue again. */
  isResend?: boolean;
  /** Default: 64 KiB. */
  maxResponseSize?: number;
  /** Receives the `Replica-Nonce` header of a 200 response. */
  onNonce?: (nonce: Buffer) => void;
  /** Receives the `Upload-Ms` header of a 200 response, before its body arrives. */
  onUploadTime?: (uploadTimeMs: number) => void;
  /** The `Stored-Bundle` header of a poll. */
  storedBundle?: string;
  /** Receives the `Announcement` header of a 200 response, whose body is then the bundle. */
  onAnnouncement?: (announcement: Buffer) => void;
}

/** Sends `request` to `address` and returns the body of a 200 response. */
export type Transport = (address: string, request: Request, inactivityTimeoutMs: number) => Promise<Buffer>;

/** A status that no retry changes. */
export class FinalStatusError extends Error {
  constructor(
    message: string,
    readonly status: number,
  ) {
    super(message);
  }
}

export class RetryableError extends Error {
  constructor(
    message: string,
    readonly kind: "unavailable" | "unanswered" | "timeout" | "broken" | "overloaded" | "queued",
    readonly retryAfterMs = 0,
    /** The `Next-Replica` header, which may name an address that the meter must not dial. */
    readonly nextAddress = "",
  ) {
    super(message);
  }
}

export function classifyStatus(
  description: string,
  status: number,
  headers: IncomingHttpHeaders = {},
): Error {
  const message = `${description}: status ${status}`;
  if (status === 429)
    return new RetryableError(
      message,
      "overloaded",
      1000 * Math.min(Number(headers["retry-after"]) || 1, 60),
    );
  if (status < 500) return new FinalStatusError(message, status);
  return new RetryableError(message, "unavailable", 0, headers["next-replica"]?.toString());
}

/** Calls `onTimeout` once status 102 has continued for `timeoutMs` plus the time that it took to receive the first. */
export function limitQueueTime(outgoing: ClientRequest, timeoutMs: number, onTimeout: () => void): void {
  const startMs = performance.now();
  let deadlineMs: number | undefined;
  outgoing.on("information", ({ statusCode }) => {
    if (statusCode !== 102) return;
    const nowMs = performance.now();
    deadlineMs ??= nowMs + timeoutMs + (nowMs - startMs);
    if (nowMs > deadlineMs) onTimeout();
  });
}

export function createHttpsTransport(
  trustRoot: Buffer,
  signal: AbortSignal,
  getKeyring: () => Keyring,
): Transport {
  const agent = new Agent({
    ca: trustRoot,
    maxCachedSessions: 0, // a resumed session has no certificate to check
    servername: "blindcohort",
    minVersion: "TLSv1.3",
    keepAlive: true,
  });
  return (
    address,
    {
      method,
      path,
      body,
      receipt,
      onNonce,
      onUploadTime,
      storedBundle,
      onAnnouncement,
      isResend,
      connectTimeoutMs,
      waitMs = 0,
      queueTimeoutMs = Infinity,
      maxResponseSize = 64 << 10,
    },
    inactivityTimeoutMs,
  ) =>
    new Promise((resolve, reject) => {
      const description = `${method} ${address}${PATH_PREFIX}${path}`;
      const headers = {
        "Wait-Ms": waitMs,
        ...(body && { "Content-Length": body.length }),
        ...(receipt && { Receipt: receipt.toString("base64") }),
        ...(isResend && { Resend: 1 }),
        ...(storedBundle && { "Stored-Bundle": storedBundle }),
      };
      let timeout = waitMs + inactivityTimeoutMs;
      const url = `https://${address}${PATH_PREFIX}${path}`;
      const outgoing = request(url, {
        agent,
        method,
        headers,
        timeout,
        signal,
        ...(isResend && { ALPNProtocols: RESEND_PROTOCOLS }),
      });
      let isConnected = false;
      const abortRequest = (reason: string, kind: RetryableError["kind"]) => {
        reject(new RetryableError(`${description}: ${reason}`, kind));
        outgoing.destroy();
      };
      const handleError = (error: Error) => {
        abortRequest(error.message, isConnected ? "broken" : "unavailable");
      };
      outgoing.on("socket", (socket) => {
        const sendIfTrusted = () => {
          try {
            checkCondition(socket instanceof TLSSocket, "the socket has no TLS");
            checkServer(new X509Certificate(socket.getPeerCertificate().raw), getKeyring());
          } catch (error) {
            abortRequest(String(error), "unavailable");
            return;
          }
          isConnected = true;
          outgoing.end(body);
        };
        if (connectTimeoutMs !== undefined && socket.connecting) {
          const timer = setTimeout(() => {
            if (socket.connecting) abortRequest(`no connection within ${connectTimeoutMs} ms`, "unanswered");
          }, connectTimeoutMs);
          outgoing.once("close", () => {
            clearTimeout(timer);
          });
        }
        if (outgoing.reusedSocket) sendIfTrusted();
        else socket.once("secureConnect", sendIfTrusted);
      });
      outgoing.on("error", handleError);
      outgoing.on("timeout", () => {
        if (connectTimeoutMs !== undefined && outgoing.socket?.connecting) return; // its own timer applies
        abortRequest(`inactive for ${timeout} ms`, "timeout");
      });
      limitQueueTime(outgoing, queueTimeoutMs, () => {
        abortRequest(`queued for more than ${queueTimeoutMs} ms`, "queued");
      });
      outgoing.on("response", (response) => {
        timeout = inactivityTimeoutMs; // the server no longer holds the request
        outgoing.setTimeout(timeout);
        if (onUploadTime && response.statusCode === 200 && "upload-ms" in response.headers)
          onUploadTime(Number(response.headers["upload-ms"]) || 0);
        const chunks: Buffer[] = [];
        let size = 0;
        response.on("error", handleError);
        response.on("data", (chunk: Buffer) => {
          chunks.push(chunk);
          size += chunk.length;
          if (size > maxResponseSize)
            abortRequest(`response exceeds ${maxResponseSize} bytes`, "unavailable");
        });
        response.on("end", () => {
          const content = Buffer.concat(chunks);
          const nonce = response.headers["replica-nonce"];
          if (response.statusCode === 200 && typeof nonce === "string") onNonce?.(Buffer.from(nonce, "hex"));
          const { announcement } = response.headers;
          if (response.statusCode === 200 && typeof announcement === "string")
            onAnnouncement?.(Buffer.from(announcement, "base64"));
          if (response.statusCode === 200) resolve(content);
          else if (response.statusCode === 404 && content.toString().trim() === "404 page not found")
            reject(new RetryableError(`${description}: upgrade blindcohort on the server`, "unavailable"));
          else reject(classifyStatus(description, response.statusCode ?? 500, response.headers));
        });
      });
    });
}

/** An enrolled device's key, which scripts can use but cannot read, and its certificate. */
export interface Credential {
  key: CryptoKey;
  /** In base64. */
  certificate: string;
}

const STORE_NAME = "credentials";

export function decodeBase64(text: string): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}

/** Returns the base64 signature of `message`. */
export async function signMessage({ key }: Credential, message: BufferSource): Promise<string> {
  const signature = await crypto.subtle.sign({ name: "ECDSA", hash: "SHA-256" }, key, message);
  return btoa(String.fromCharCode(...new Uint8Array(signature)));
}

/** Resolves to the result of the request that `createRequest` makes, once it is committed. */
function accessStore<Value>(createRequest: (store: IDBObjectStore) => IDBRequest<Value>) {
  return new Promise<Value>((resolve, reject) => {
    const opening = indexedDB.open("crew");
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE_NAME);
    opening.onerror = () => reject(opening.error!);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction(STORE_NAME, "readwrite");
      const request = createRequest(transaction.objectStore(STORE_NAME));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error!);
      opening.result.close();
    };
  });
}

/** Each page has its own credential, so one device can be both a screen and a desk. */
export type CredentialSlot = "crew" | "screen";

export function loadCredential(slot: CredentialSlot): Promise<Credential | undefined> {
  return accessStore((store) => store.get(slot) as IDBRequest<Credential | undefined>);
}

export async function saveCredential(slot: CredentialSlot, credential: Credential): Promise<void> {
  await accessStore((store) => store.put(credential, slot));
  // Otherwise a browser that is short of space may evict it.
  void navigator.storage.persist?.();
}

export async function deleteCredential(slot: CredentialSlot): Promise<void> {
  await accessStore((store) => store.delete(slot));
}

/** Returns the credential in the fragment of a link from `ridgecast enrol`, and removes it. */
export async function takeLinkedCredential(): Promise<Credential | undefined> {
  const fragment = location.hash.slice(1);
  if (!fragment) return;
  history.replaceState(null, "", location.pathname);
  try {
    const [keyText, certificate] = decodeURIComponent(fragment).split(".");
    decodeBase64(certificate!);
    const algorithm = { name: "ECDSA", namedCurve: "P-256" };
    const keyBytes = decodeBase64(keyText!);
    const key = await crypto.subtle.importKey("pkcs8", keyBytes, algorithm, false, ["sign"]);
    return { key, certificate: certificate! };
  } catch {
    throw new Error("The enrolment link is incomplete or damaged. Scan its code again.");
  }
}

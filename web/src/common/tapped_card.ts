import type { Stream } from "./api";
import { Observable } from "./observable";

/** The record on the card that the viewer tapped last. Each tap stores a new object. */
export const tappedCard = new Observable<Stream | undefined>(undefined);

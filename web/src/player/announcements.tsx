import { getChannel } from "../channel/channel";
import { useObservable } from "../common/observable";

/** The operator's safety announcements, as plain text. */
export function Announcements() {
  const announcements = useObservable(getChannel().announcements);
  return (
    <div class="announcements" role="alert">
      {announcements.map(({ id, text }) => (
        <p key={id} dir="auto">
          {text}
        </p>
      ))}
    </div>
  );
}

import { useRef, useState } from "preact/hooks";
import { readPoleMetric, type MetricName } from "./pole_metrics";
import { getPoleState, POLE_STATES, StateIcon } from "./pole_states";
import { getCurrentReport, getPoleName, type Site } from "./site";

const NAME_ORDER = new Intl.Collator("en", { numeric: true });

/** Splits `text` into words and numbers, without case or accents. */
function splitWords(text: string): string[] {
  const plainText = text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();
  return plainText.match(/\p{L}+|\p{N}+|\p{S}/gu) ?? [];
}

/** Returns the nodes whose name and state have each word of `query`, the best matches first. */
function findNodes(site: Site, query: string) {
  const queryWords = splitWords(query);
  return [...site.poles, ...site.cameras]
    .map((node) => {
      const [name, state] = [getPoleName(node), getPoleState(site, node)];
      // A pole whose battery is flat is dead too.
      const deadLabel = node.is_dead ? POLE_STATES.dead.label : "";
      const words = splitWords(`${name} ${POLE_STATES[state].label} ${deadLabel}`);
      const exactCount = queryWords.filter((word) => words.includes(word)).length;
      return { node, name, state, words, exactCount };
    })
    .filter(({ words }) => queryWords.every((part) => words.some((word) => word.includes(part))))
    .sort(
      (left, right) =>
        right.exactCount - left.exactCount || NAME_ORDER.compare(left.name, right.name),
    );
}

interface PoleSearchProps {
  site: Site;
  metric: MetricName;
  onSelect: (id: string) => void;
}

/** A search field that lists all poles and cameras while it is empty. */
export function PoleSearch({ site, metric, onSelect }: PoleSearchProps) {
  const inputRef = useRef<HTMLInputElement>(null);
  const listRef = useRef<HTMLUListElement>(null);
  const [query, setQuery] = useState("");
  const [isOpen, setIsOpen] = useState(false);
  const [activeIndex, setActiveIndex] = useState(0);
  const matches = isOpen ? findNodes(site, query) : [];
  const updateQuery = (text: string) => {
    setQuery(text);
    setActiveIndex(0);
  };
  const selectNode = (id: string) => {
    inputRef.current?.blur();
    updateQuery("");
    onSelect(id);
  };
  const handleKey = (event: KeyboardEvent) => {
    const activeMatch = matches[activeIndex];
    if (event.key === "Enter" && activeMatch) selectNode(activeMatch.node.id);
    if (event.key === "Escape") inputRef.current?.blur();
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (!step || !matches[activeIndex + step]) return;
    event.preventDefault();
    setActiveIndex(activeIndex + step);
    listRef.current?.children[activeIndex + step]?.scrollIntoView({ block: "nearest" });
  };
  return (
    <div class="search">
      <input
        ref={inputRef}
        class="text-input"
        type="search"
        role="combobox"
        aria-label="Find a pole by name or state"
        aria-controls="pole-list"
        aria-expanded={isOpen}
        aria-activedescendant={`pole-option-${activeIndex}`}
        placeholder="Find a pole"
        value={query}
        onInput={(event) => updateQuery(event.currentTarget.value)}
        onFocus={() => setIsOpen(true)}
        onBlur={() => setIsOpen(false)}
        onKeyDown={handleKey}
      />
      {isOpen && (
        // The field keeps the focus, so that the list stays open until the click.
        <ul
          id="pole-list"
          role="listbox"
          ref={listRef}
          onMouseDown={(event) => event.preventDefault()}
        >
          {matches.map(({ node, name, state }, index) => {
            const report = getCurrentReport(node);
            return (
              <li
                key={node.id}
                id={`pole-option-${index}`}
                role="option"
                aria-selected={index === activeIndex}
                onClick={() => selectNode(node.id)}
              >
                <StateIcon state={state} />
                <strong>{name}</strong>
                <span class="secondary">
                  {report ? readPoleMetric(metric, report).shortText : POLE_STATES[state].label}
                </span>
              </li>
            );
          })}
          {matches.length === 0 && <li class="secondary">No pole or camera matches.</li>}
        </ul>
      )}
    </div>
  );
}

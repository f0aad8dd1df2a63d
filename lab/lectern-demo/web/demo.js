/** The demo page: one card per station, and the consoles of the selected stations. */

/**
 * @typedef {object} Station
 * @property {string} name
 * @property {string} console_url
 * @property {"fade" | "cut" | "crash" | null} fault
 * @property {number} fault_remaining_s
 * @property {"idle" | "waiting" | "on_air" | null} floor `null` without a process.
 * @property {{state: string, holder: string | null}[]} slots
 * @property {string | null} presenter
 */

const POLL_INTERVAL_MS = 250;
const FAULT_LABELS = { fade: "Fade", cut: "Cut off", crash: "Crashed" };
const FLOOR_LABELS = { idle: "Listening", waiting: "Requesting", on_air: "On air" };

/** @type {Station[]} */
let stations = [];
/** The first listener, so that the page opens on what the audience sees. */
let selectedIndex = 1;
/** @type {Map<number, HTMLElement>} */
const panes = new Map();

const cardList = findElement("#stations");
const comparisonSelect = /** @type {HTMLSelectElement} */ (findElement("#comparison"));

/**
 * @param {string} selector
 * @param {ParentNode} parent
 */
function findElement(selector, parent = document) {
  return /** @type {HTMLElement} */ (parent.querySelector(selector));
}

/** @param {string} selector */
function cloneTemplate(selector) {
  const template = /** @type {HTMLTemplateElement} */ (findElement(selector));
  return /** @type {HTMLElement} */ (template.content.children[0].cloneNode(true));
}

/**
 * @param {Station} station
 * @param {number} index
 */
function createCard(station, index) {
  const card = cardList.appendChild(cloneTemplate("#card-template"));
  findElement(".name", card).textContent = station.name;
  findElement(".faults", card).ariaLabel = `Faults of ${station.name}`;
  findElement(".select", card).onclick = () => {
    selectedIndex = index;
    renderPage();
  };
  for (const button of findElement(".faults", card).querySelectorAll("button")) {
    button.onclick = () => fetch(`api/stations/${index}/${button.value}`, { method: "POST" });
  }
  comparisonSelect.add(new Option(station.name, String(index)));
  return card;
}

/** @param {Station} station */
function describeStatus(station) {
  if (station.fault) return `${FAULT_LABELS[station.fault]} · ${Math.ceil(station.fault_remaining_s)} s`;
  if (!station.floor) return "Restarting";
  return station.floor === "on_air" && station.presenter === station.name ? "Presenting" : FLOOR_LABELS[station.floor];
}

/**
 * @param {Station} station
 * @param {number} index
 */
function renderCard(station, index) {
  const card = cardList.children[index] ?? createCard(station, index);
  findElement(".select", card).ariaPressed = String(index === selectedIndex);
  const badge = findElement(".badge", card);
  badge.textContent = describeStatus(station);
  badge.dataset.state = station.fault ? "fault" : (station.floor ?? "fault");
  card.querySelectorAll("i").forEach((bar, slotIndex) => {
    const slot = station.slots[slotIndex] ?? { state: "unknown", holder: null };
    bar.dataset.state = slot.state;
    bar.title = `Slot ${slotIndex}: ${slot.holder ?? slot.state}`;
  });
}

/**
 * @param {Station} station
 * @param {number} index
 */
function renderPane(station, index) {
  const isSelected = index === selectedIndex;
  const isVisible = isSelected || comparisonSelect.value === String(index);
  // Unloading a console would release the floor that the user requested from it.
  const isSpeaking = station.floor !== null && station.floor !== "idle";
  let pane = panes.get(index);
  if (!isVisible && !(pane && isSpeaking)) {
    pane?.remove();
    panes.delete(index);
    return;
  }
  pane ??= findElement("#panes").appendChild(cloneTemplate("#pane-template"));
  panes.set(index, pane);
  pane.classList.toggle("selected", isSelected);
  pane.inert = !isVisible;
  pane.dataset.notice = station.floor ? "" : `${station.name} crashed. It restarts with no saved state.`;
  const frame = /** @type {HTMLIFrameElement} */ (findElement("iframe", pane));
  frame.title = `Console of ${station.name}`;
  // Only the fragment changes, which does not reload the console.
  const url = `${station.console_url}/#${isSelected ? "audible" : "muted"}`;
  if (station.floor && frame.src !== url) frame.src = url;
}

function renderPage() {
  stations.forEach(renderCard);
  stations.forEach(renderPane);
}

async function pollStatus() {
  const demo = await fetch("api/demo")
    .then((response) => response.json())
    .catch(() => null);
  findElement("#stopped").hidden = demo !== null;
  cardList.inert = demo === null;
  if (demo) {
    stations = demo.stations;
    const command = findElement("#join-command");
    // Replacing equal text would clear the user's selection.
    if (command.textContent !== demo.join_command) command.textContent = demo.join_command;
    renderPage();
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

comparisonSelect.onchange = renderPage;
findElement("#copy").onclick = async () => {
  await navigator.clipboard.writeText(findElement("#join-command").innerText);
  findElement("#copy").textContent = "Copied";
};
pollStatus();
